# journal/runs

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Where a full node's time goes at the peak](a-full-node-at-the-peak.md). Behind a backlog a leader keeps three batches being read, and takes none after its deadline.
- [The redesign against `385e602`](against-385e602.md). At the real size, payments during a join are final in 0.95 s at the median, where they took 1.4 to 2.7 s.
- [Attacking protocol 3](attacking-protocol-3.md). An independent tester (a model) found no fault in the protocol's bytes or in the node, and seven in the command and the Rust client.
- [Attacking saved transfers, and five other changes](attacking-saved-transfers-and-five-other-changes.md). An independent tester (a model) found two small faults in the changes up to `e3f946db`, and no loss, wrong answer, double payment, halt or crash.
- [Attacking shared reads, the pacing of paths and the feeding of leaders](attacking-shared-reads.md). A call to a leader that carried nothing is followed by a pause, even if the outbox has more.
- [Skipped blocks and flat paths, attacked](attacking-skips-and-flat-paths.md). No node gave a wrong answer or voted for a wrong root.
- [Attacking the archives, and the store's direct writes](attacking-the-archives.md). An independent tester (a model) found that the gates counted archives which were dead.
- [Attacking the Python and TypeScript clients](attacking-the-clients.md). An independent tester (a model) found no forged answer and no double payment in either client, but an old balance and five smaller faults.
- [Attacking the faster node](attacking-the-faster-node.md). Reading the changes since `c194c90c` found a way to a wrong vote in older code, and four smaller faults in the new.
- [Attacking the fill's window, and five other changes](attacking-the-fills-window.md). An independent tester (a model) found that far peers kept a joiner's fill at 1.1 MB a second on an idle link of 500 Mbit/s.
- [Attacking `d595354a` again, and then its fixes](attacking-the-fixes-for-d595354a.md). Three independent testers (models) found 18 more bugs in `d595354a`.
- [Attacking the last mechanisms](attacking-the-last-mechanisms.md). Reading the changes from `6fd42fcf` to `5251338c` found two faults in them, and two in older code.
- [Attacking the log of paths](attacking-the-log-of-paths.md). An opening writes down which logged paths it overrules, and a frame says whether its writer saw the log.
- [Attacking the private network, guarded keys and large sets](attacking-the-private-network.md). An independent tester (a model) ran real processes of `d9858f5d`, each in its own network namespace, beside clients whose answers were checked against a replay of the blocks.
- [Attacking the size of blocks, resting and the mempool](attacking-the-size-of-blocks.md). An independent tester (a model) found that the steps grew back too slowly after an outage, and that late leaders could keep blocks small for good.
- [A validator under attack, up to `385e602`](attacks.md). Under every flood of its three ports that we tried, a validator on one core cast each vote on time.
- [The benchmarks as they stood at `6fd42fcf`](benchmarks-at-6fd42fcf.md). This was the page of benchmarks before the redesign had run on separate machines.
- [Earlier benchmarks](benchmarks-earlier.md). These are the oldest runs.
- [Benchmarks from the first release to `385e602`](benchmarks-until-385e602.md). Every kind of run up to `385e602`, with its conditions and its failures.
- [Benchmarks until `fae65c84`](benchmarks-until-fae65c84.md). This is the page of benchmarks as it stood at `fae65c84`, with figures from many commits.
- [Checking the faster node from outside](checking-the-faster-node.md). At `11ea8831` every promise held in every run from outside, also on a chain of `385e602` with empty accounts and an account fee.
- [Checking the last build from outside](checking-the-last-build.md). At `159e75fc` no run from outside had a wrong answer, a fork, a double payment or lost data.
- [Checking every promise under protocol 3](checking-the-promises-under-protocol-3.md). The check of the promises now follows protocol 3 and covers the newer mechanisms.
- [Checking the streamed blocks from outside](checking-the-streamed-blocks.md). At `40f65fb0` no run from outside had a wrong answer, a fork, a double payment or lost data, but one clean stop ended in an abort.
- [The long checks before the release](checks-before-the-release.md). An hour's run was level and the upgrade was right.
- [Earlier checks of the promises](checks-earlier.md). promises.md lists the promises, and has the results of the last check.
- [Checks after the known losses were ended](ending-the-known-losses.md). The scripts of all known losses and wrong answers pass, and independent testers (models) found 29 more faults in the new code and around it.
- [Fault runs, planted bugs and power cuts up to `385e602`](fault-runs.md). The last large batch of fault runs, at `2335ff0`, passed 108 of 114, and none had a wrong answer, a fork or a lost block.
- [Four targets that had never been measured](four-last-targets.md). The deadline holds beside a backdating leader, and junk bundles from peers cost no turn.
- [Fuzzing campaigns up to `015288e`](fuzzing.md). Four campaigns found one reply that took too much memory, two overflows and one panic.
- [Joins after the fixes, against `441817a2`](joins-after-the-fixes.md). Ten joins of `b58fc4c0` at the real size were all on duty within 2.1 s, where one of three of `441817a2` took 9.7 s.
- [The joins at their full length](joins-at-full-length.md). At `c194c90c` five scenarios of joining passed as written, in one run each, also with 1% of packets lost on a stock host.
- [Joins at the peak, before and after the new joiner](joins-at-the-peak.md). Keep the new joiner and no holding of blocks, although a joiner at the peak now casts a few late votes, since the chain carries a quarter more.
- [The joins of the faster node, and `385e602` beside it](joins-of-the-faster-node.md). At `11ea8831` a joiner was complete in 112 s on 10 Gbit/s, and the peak carried 42,000 transfers a second.
- [Blank joins with terms and the mark in memory](joins-with-terms.md). A blank validator votes as soon as it did at `728ee5cb`: after 1.66 s on average, and within 2.2 s, in 60 joins with each build.
- [The model of 300 validators, after streaming](model-of-300-after-streaming.md). Streamed blocks, the mempool's credit and the skipping of absent leaders had never run among more than 31 validators.
- [The model of 300 validators, with halves](model-of-300-with-halves.md). All of the model's scenarios now run with 300 validators, in 108 GB.
- [The model of 300, after the changes for large sets](model-of-300-with-one-budget.md). None.
- [The main job on 300 machines, with outages](outages-on-300-machines.md). We report the target among 300 as missed, narrowly at 15,000 a second and widely at the peak.
- [Where a whole node's CPU time goes](profile-of-a-node.md). Two thirds of a full node's CPU time are in the state layer, and the rest has no large part but the signatures, which are near their library's floor.
- [The real size after streaming, credit and the faster state layer](real-size-after-streaming.md). Votes of full validators take a third of the time and their heaps are a quarter smaller, but payments are final no sooner, and the peak is carried by half.
- [The results, the costs of fixes and the limits at `07caa5fc`](results-and-costs-at-07caa5fc.md). A summary of all headline runs up to that commit, and of what the fixes for the audit cost.
- [Two questions for separate machines](separate-machines.md). We borrow many machines only for two questions that one machine cannot answer.
- [Shared reads and the new joiner on 22 machines](shared-reads-on-22-machines.md). The runs at 15,000 a second are ready for 300 machines, with large packets.
- [2,000 new seeds of the simulator, and what it cannot see](simulated-seeds.md). Outcome.
- [The arithmetic of a machine for the real size](sizing.md). What a validator needs for 1.5 billion accounts, worked out from the runs up to `385e602`.
- [Statements, the operators' port and an upgrade, on real processes](statements-operators-and-upgrades.md). No page, stream or total had a wrong row or sum, and no spare request paid twice.
- [The targets on one machine, at `ff1869b5`](targets-at-ff1869b5.md). We report duty at the peak as met in 15 joins of 16, and the throughput as missed.
- [The whole test run after streaming, QUIC and the new mempool](the-gate-after-streaming.md). The last runs of `cargo xtask test` before these changes failed in one fault scenario each.
- [Thin links, far peers and odd hosts, once more](thin-links-and-odd-hosts.md). At `c8264d46`, a far joiner was on duty within 3.8 s in ten joins, and a paused one within 8.1 s in five.
- [Upgrades from each earlier build, and the scripts of old bugs](upgrades-and-old-bugs.md). A loaded network of `728ee5cb` upgrades one node at a time while its old clients go on paying, and no old bug has come back.
- [The verdicts on each promise, from `59d6e77` to `385e602`](verdicts.md). The 46 promises as they were first listed, and every check of them up to `385e602`.
- [What limits the peak](what-limits-the-peak.md). Offered 50,000 transfers a second, six virtual cores carry 26,000 to 28,000 with a joiner.
- [Where the time goes at full size](where-the-time-goes.md). Before we choose what to speed up, and after each big change, we run the main job on separate machines, and `kestrel-lab table` says where its time went.
