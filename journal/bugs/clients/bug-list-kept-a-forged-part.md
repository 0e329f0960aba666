# A list of balances kept a part that retired keys had signed

**All three clients now read a list again if they learn of a new validator set while they read it.** A list that spans a change of the set takes up to twice as long.

**How it showed.** An independent tester (a model) had a node with retired keys forge the first part of a long list, and give the second truly. The second made the client fetch the handover. `kestrel balance --addresses-file` and TypeScript then called the forged balance verified.

**Cause.** The clients compared the set before and after the poll, and not before and after the parts. Python polls after each part, and so refused the tester's case. With `accept_stale` or without a named height it takes no poll, and had the same gap.

**Fix.** The comparison spans the whole call. Requiring one digest of all parts would not do, since a list may move to a later height and keep what it has read.

Tests: `a_list_is_read_again_if_the_signers_of_its_first_part_turn_out_to_have_retired`, and its twins in TypeScript's `forgeries.test.ts` and Python's `test_retired.py`.
