# Views without finality used up files, disk and memory

- **Decision.** In a long halt, validators rest at every eighth view for up to five minutes, or longer after eight
  hours, until one of them connects or can vote again. At most 128 of the engine's files are open.
- **Main figure.** With a limit of 400 files a node aborted after 3 minutes. It now stays at 179 files for the 10
  minutes that we watched. In a simulation, a halt of a month has under 4,700 views.
- **Status.** Fixed, at a price in availability that is a [known issue](../../../README.md#known-issues).

**How it showed.** One validator of four is down, and another abstains or withholds its `finalize` votes. Views go on,
and nothing is final. The audit of `59d6e77` saw 1.1 to 1.6 more open files a view, until the node aborted, and it
aborted again at each start. With invalid blocks, 110 s cost 150 MB of disk and 360 MB of heap.

**Cause.** The engine keeps every view since the last final one, each in an open file, and nothing bounded the views.
Our reviews kept their blocks for as long.

**Fix.** It has three parts.

- **Rests** (`pacing/rest.rs`). After 64 views without finality a validator holds its votes back in every eighth view:
  for 2.5 s in the halt's first minute, and then for half of the time since the last final block, up to five minutes or
  a hundredth of that time, whichever is more. That only delays messages, so safety is not touched. A new connection
  *wakes* a validator, and its rests are short for 30 s. So does a
  peer's word that it can vote again, which a node sends once it has caught up, once its disk has, or once it has
  executed a block that it could not before. One validator can wake another eight times in a halt.
- **Files** (`files.rs`). The engine's files are closed when idle and opened again on use, also at a start.
- **Memory.** A finished review lets go of its block after eight views.

After five minutes beside such a liar, the chain went on 2.7 s after the absent validator started. With invalid blocks as
well it took 5.2 s, the heap stayed under 490 MB, and 90 views had taken 270 MB of disk. When the disk of a validator that
had abstained for seven minutes recovered, a block came within 3 s. Each is one run of four validators.

**Cost.** If a halt of over 64 views ends for a reason that no node notices, the chain waits for the end of the rest.
Nodes [now notice](bug-halt-outlasts-congestion.md) a congested network that clears. The chain also waits for a
validator that has used up its eight wakes. Restarting any other validator ends that wait. We found no way round: a view
cannot be tried twice, so a try every 15 s would add views without bound. By calculation each liar can add a few hundred
views with its wakes, so a third of 300 could add tens of thousands. The wake is a `nullify` of view 0, which the engine
ignores.

At first a rest was always half of the halt. That made under 300 views in a month, but could keep a chain that had been
halted for a day waiting for twelve hours more. That wait is now a quarter of an hour, and the day has about 1,700
views. A view may keep a whole block on disk, twice. At the rate above, a liar's invalid blocks would take 5 GB in that
day, and 14 GB in a month.

A review found that the first rest could miss a wake. A validator learns that it can vote again by executing a proposal
of the same eight views, but kept trying only those after the 64th view, and there might be none. The test with a
validator that abstains failed so in two runs of three on a busy machine. All eight views now count, and
`views_rest_and_go_on_beside_a_validator_that_has_abstained_since_the_first_view` fails without that.

The test of 500 views once hung, as did one of 40 runs of its beginning. There a validator had restarted with a block
notarized, and was made unable to execute it. With another down, that is two faults, and no view can end. The tests now
let the leaders pass their turns after a restart, and make a validator abstain only once it has executed every such block.

**Tests.** The `views_come_to_rest_*` tests in `crates/consensus/tests/cluster/halts.rs` fail without the rests, and
those with no liar fail without the wakes. The test of 500 views beside them counts open files, also after a restart, and fails without
their bound. The tests of `pacing/rest.rs` simulate a month, and one of them fails without the limit on a rest.
No test measures the memory.

## The rule in detail, at `fae65c84`

A quorum may be able to time views out and unable to finalize, as when f validators are down and one abstains. The engine
keeps all those views, and a validator that returns must fetch a certificate for each, [16 in a message](bug-slow-return-to-a-halt.md).

So after 64 views without finality, every eighth view is a *rest*, in which validators [hold their votes back](bug-long-halt-exhausts-files.md). A rest
lasts 2.5 s in the halt's first minute, and then half as long as the halt has, up to five minutes or a hundredth of the
halt, whichever is more. Rests are short again for 30 s after another validator connects or says that it can vote,
which each may do eight times in a halt, and again after ten minutes of silence. After 128 shortened rests in one halt, a validator that reconnects shortens only the next rest, and ten minutes of silence no longer let it do so more than eight times.
A rest also ends when [congestion has cleared](bug-halt-outlasts-congestion.md), [a slow disk has recovered, or withheld `finalize` votes come](bug-halt-outlasts-a-liar-or-a-disk.md).
