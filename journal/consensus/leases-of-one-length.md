# Leases last 4 s in any set

- **Decision.** A validator renews its leases in rotation, as many each second as tenure needs, and counts on each for 4 s.
- **Main figure.** A restart holds a halted chain for 5.25 s, where it was 12.1 s among 300 and 30.5 s among 1,000 (calculated). Among 300 that costs 100 questions a second, where it was 40.
- **Status.** Current. The shorter wait after a restart begins an epoch after the switch to protocol 3.

Code: `crates/consensus/src/signing/leases.rs`.

## The problem

[Leases](../bugs/consensus/bug-one-way-cut-between-twins.md) were renewed all at once, every 25 ms for each member, and lasted 3 s longer. That kept a validator to 40 questions a second. But a validator that has restarted
[helps nobody to begin signing](../bugs/consensus/bug-restarted-peer-forgot-its-lease.md) until the leases that it has forgotten are over, and a promoted standby waits as long. An independent reviewer (a model) worked out 30 s among 1,000.

These are the leases of tenure. Those of polls, on which queries and the gates rest, last 3.5 s in any set and have not changed.

## Options

Tenure needs f + 1 leases at every moment, so no rule can ask less often than (f + 1) / 4 times a second. Only the last option was built.

| Option | Questions a second among 300 | Why not |
|---|--:|---|
| Ask everyone each second, as in a small set | 299 | Dear |
| Ask everyone every 3 s | 100 | All leases end together, so answers that take 1 s cost the tenure |
| Ask f + 1, and the rest if those are late | 50 to 299 | It sends most just when the node or its peers are overloaded |
| Ask f + 1 a second, those first who have waited longest | 100 | Kept |

Answers may take almost 3 s, as before, or 2 s while a third is connected and silent. A process that has heard of a twin needs 2f leases, and asks twice as often. Sets of up to 40 behave as before.

**The cost.** Among 67 of 100, a validator sent about 260 packets and 17.5 kB for an empty block, against 215 and 12.5 kB. Two runs of each build, on a busy machine.
Among 100 of 150 it was 317 packets a second against 256, in one run each. So a question and its answer take about 3 packets and 330 bytes, and the change should add about 200 packets a second among 300, and 900 among 1,000.
That is as much as [narrower votes](widening-votes.md) save under overload, and it is paid always. Half the rate would do, but then a stall of 2 s would cost the tenure, which only a quorum can give back. We kept the slack.

## Beside `728ee5cb`

That release counts on an answer for the old, longer time, whatever the answer says.

- **This release as the asker** counts on 4 s, which any answerer covers.
- **As the answerer** it keeps the old promise to whoever asks without terms, which is how that release asks.
- **After a restart** it cannot know whom it has answered. The key's other process may be old though this one is new, and a disk may be old or empty. So it waits the longer time
  until the chain shows that no such process can sign: from the second epoch of protocol 3, or from genesis on a chain that began with it. The first epoch is left out, since an old process may not have heard of the switch.

We also thought of dating the echoed nonce back, which would shorten the old release's leases. But it renews them only every 7.5 s among 300, so it would lose its tenure half of the time.

The rule of tenure did not change, and so neither did its model check, which knows no times. No set of over 40 was run with both releases: the unit tests have the old release's times.
