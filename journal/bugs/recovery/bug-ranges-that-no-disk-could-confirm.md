# Ranges that no disk could confirm were lost

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

When every node had lost another stretch of its log, the ranges of keys that all of those stretches had touched were lost,
although the disks together had every account. Nodes now pool the accounts that they cannot confirm, and store the result
if it has the range's hash. Four validators that stayed at 40% now become complete, with no operator.

**Who found it.** The developers of [the first fix for rot](bug-rot-on-every-disk.md), who left it open.

**How it showed.** In two tests on stores, which were expected to fail. In one, four
stores that each lost another 12 KB of small blocks were left with 91% of the state. On real nodes, in
`rotten-logs-long`, all four held 39.8% after 100 s.

**The cause.** A store knows the true hash of each part of the crown, and that its own cells give another. It does not
know which of them are out of date, so it counts none and serves none. Besides, a cell that had lost one edit and got a
later one failed its check, and was then emptied.

**The fix.** Trying combinations of the peers' cells would take time that doubles with each cell in dispute. But nothing
has to be tried, since an account shows its own age: its nonce never falls, and its balance falls only as its nonce
rises. No account is ever deleted. So the greatest nonce and balance on any disk are the true ones, if the account's last
change is left on some disk.

- The request `remains` gives the leaves that a peer has below a position, confirmed or not, and that the asker lacks.
- `sync/driver/salvage.rs` lays them over its own, and imports the subtree only if it has the hole's hash. It works in
  chunks, so a hole may be the whole state, as when every disk has lost its crown. The protocol
  has the details.
- A false leaf spoils the hash, so smaller groups of peers are tried next. A liar can cost time and nothing else.
- A damaged cell keeps the leaves that can still be read, as stale state below its stub.

We chose this over a command that pools folders, which needs an operator and every disk in one place.

**What this left.** A range is confirmed as a whole. So it stayed missing if the last change of one of its accounts was on
no disk. The same held if each disk had lost either that change or the making of that account, since a change names its
account only by a prefix. The blocks have those changes, and a node now [finds out which of them it has
missed](bug-missed-changes.md).

**The cost.** One new request, which earlier builds answer with `not understood`. It reads at most 1 MB, as a request for
changes does, and is charged to the fill's budget. While a node's fill stands still and few validators are complete, it
and its peers read what they have below its holes, for at most half of the time. The asker sends 2.3 bytes a leaf to each
peer. A cell that is found damaged is read once more. No stored format changes.

**The tests** are in `crates/sync/tests/sim/rot.rs`, with the real syncer and server. The two that were expected to fail
in the store's tests moved there with the same disks, since the fix needs peers. The others add liars, a cell that is
damaged on every disk, lost crowns, and a change that no disk has. Three planted bugs fail them. `rotten-logs-long` runs
real nodes.
