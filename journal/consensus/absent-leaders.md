# Knowing that a leader has crashed

- **Decision.** Kestrel, and not the engine, decides that a leader is absent: by a closed connection, by 4.5 s of silence, or by a roll call after a view has timed out.
- **Main figure.** When 4 of 13 validators fell silent, the longest gap of eight tries was 2.6 s, down from 4.9.
- **Status.** Current. It replaces the heartbeats of [collectors](collectors.md).

## The problem

The engine skips a leader that has been silent for longer than a view can last, and asks only as it enters the view. So each leader that had just crashed cost 1.5 s.
After a third crashed, [separate machines](../runs/separate-machines.md) had a gap of 9.3 s, against an aim of 5. To tell the engine who was alive in a large set, we fed it made-up votes,
named stand-ins for resting newcomers, and kept its journal shut until it had read them. Two bugs came from those.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A silence of 1.2 s, with frequent notices from coming leaders | The engine refuses a silence below its timeouts. And with an exact quorum, one of 201 validators that misses a notice fails the view |
| Give up on a leader that has streamed nothing 0.5 s into its view | Each crashed leader would still cost 0.65 s, so five in a row gain little |
| Make up a `nullify` from the leader, which the engine follows unchecked | It would later find the signature bad, shut the leader out, and take its real vote for a copy |
| Closed connections alone | A power cut closes none |
| End the engine's sleep early, by a rule of ours | Kept |

The engine's voter sleeps in one place, until its view times out, and on our clock. An *alarm* ends that sleep. The vote that follows is the engine's usual `nullify`, through the same guard,
and the protocol allows a timeout at any moment. So the model check did not change. If a new release of the engine slept otherwise, absent leaders would cost 1.5 s again,
and `the_view_of_a_crashed_leader_is_not_waited_out` would fail.

The short wait applies only after a timeout, so a healthy chain never runs its risk. Those with a turn in the next eight views pass the certificate of a failed view to everyone. Half a second later, a leader that has not been heard since
a second before that certificate is absent. The quorum that signed it has been heard, so thin links cannot get every leader skipped. Nobody is skipped unless a quorum of the others is heard.

## Measurements

Thirteen real validators on two busy cores, with round trips of 100 ms and 20 transfers a second. Four were paused for 8 s, which closes no connection, eight times in one run of each build.

| | The longest gap of each pause, s |
|---|---|
| `c194c90c` | 2.0, 3.2, 3.8, **4.9**, 2.0, 1.8, 1.2, 1.8 |
| With the roll call | 2.0, 2.2, 2.0, **2.6**, 1.1, 1.7, 1.7, 1.8 |

It was not run among 300. The first leader that falls silent without closing its connections still costs 1.5 s.
