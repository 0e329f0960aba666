# A claimed piece had a joiner list all of its holes

**One peer could raise a slow joiner's memory by over 100 MB, just by saying that it was busy.** A roll now lists 16,384 holes at a time, and more only as it stores accounts.

**How it showed.** [An earlier fix](bug-slow-fill-listed-every-hole.md) had left this open. An independent tester (a model) showed it among 5 million accounts (K11): the peak was 295 and 319 MiB, against 171 without the liar.

**Cause.** Once any peer seemed to have a piece, a roll listed a million holes, so that they could share one reading of the blocks.

**Fix.** Each account that this roll has stored earns 64 holes in the next list, up to the old limit. Our first idea was to verify one offered piece before listing. But any peer can show the true path of one key.

**Cost.** A roll of over 16,384 holes reads its blocks at least once more. That was not timed.

On release builds and a busy machine, the tester's case then peaked at 232 MiB in one run, which is over its bound, and at 196 in another, against 168 without the liar. Two later runs each peaked at 199 MiB, within the bound, against 189 and 166.

**What was left.** Most of it was not the liar's doing. In six later runs without it, the peak rose by 33 to 50 MiB, and in two with rolling taken out of the build by 42 and 61. In seven with the liar it rose by 30 to 67.
We then logged the memory around each list. The roll waited 30 s for the busy peer, and went on through all 900,000 holes in 56 lists. The first few added 16 and 44 MiB in two runs, and the rest nothing.

So a roll now makes a long list only once some peer has answered a request for a piece. That costs it one more call. A liar that shows a true path still causes those lists, as an honest peer with one piece does. Their memory does not grow with the number of holes.

On a development build, the tester's case then peaked at 207 and 219 MiB, against 213 without the liar.

**Test.** `a_peer_that_only_claims_pieces_makes_no_node_list_all_its_holes`, with a busy liar and one that shows a true path.
