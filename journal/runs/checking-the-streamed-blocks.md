# Checking the streamed blocks from outside

At `40f65fb0` no run from outside had a wrong answer, a fork, a double payment or lost data, but one clean stop ended in an abort.
An earlier trial found a payroll that was never paid, and a reading of the changed tests found five that had become weaker.

## The problem

Since `07caa5fc` blocks are streamed, flow control and hints are gone, the mempool is new, validators speak QUIC, and there are new
commands. Tests that change with their code can lose their teeth, and the outside scripts predate all of it. So someone who wrote none of the code
compared each changed test with what it replaced, and then recorded what clients sent and got while nodes failed under load.

## Changed tests

Every Rust test whose body changed or went was listed by a script, as were the planted bugs. Integration tests, scenarios and judges were read in
their diffs. So were most unit tests of the mempool and of consensus, and the rest were compared by name. No planted bug was run.

| Weaker | Now |
|---|---|
| Adoption no longer asked whether a transfer would apply, and four tests went. One was the only test of a rule that remained: what comes back round a loop of nodes stays parked | The check and the tests are back |
| Four planted bugs of the mempool went, though their faults could still be written | Planted anew |
| No test was left that slices must make the proposed commitment | A test and a planted bug |
| No test was left that a relay's junk for other views does not silence it | A test |
| The checker's new limit on blocks had no planted record | It has one. No fault scenario changes the limit |

These remain easier than before:

- A leader's word can make a joiner fetch for one full block a view, where it was twice a recent block. The test of the old bound is gone.
- The scenarios for small machines and thin links set a low limit on blocks, which makes duty behind a backlog easier than with the default.
- The checker excuses `gone` for any height that a query about many accounts names, even the newest.
- The simulator's `synced-first` accepts a block in a deleted file whose name may not have been synced, but only where a rival of that height is final and synced.
  A block that was never synced still fails, so this change was accepted.

All others are as strict, or went with their code.

## Changed promises

All 46 were compared word by word. Beside P16 and P43, which follow the limit on blocks, P35 had been weakened without a word: an incomplete node
no longer frees room on a full disk. That is right by P14, and [promises.md](../../docs/promises.md) now says so. P43 was also untrue on a chain with under 2,000 transfers a block, where
one failed proposal cut the next block to 250. That is fixed in `0b48335f`.

## What the outside script does not judge

It judges 29 of the 46. It leaves out P4, P9 to P11, P14, P22, P33 and P37 to P46. It verifies no BLS signature, cuts no power and adds no delay. Its links have
ordinary packets, so validators use QUIC. An extension, which imports it unchanged, was written for some of what is new:

| Promise | Checked from outside by |
|---|---|
| Many accounts are right for one height, with one proof, by the API and by the command | The extension |
| Each row of a payroll is paid once, however it is killed or copied, while a third copy of the key takes its nonces | The extension |
| A backup from any node, killed at any time, restores to a true root | The extension |
| The governors change the limit on blocks, and it holds from the height printed | The extension, with bursts and crashes at the handover |
| Late, false, withheld, doubled and too many slices cost only time | The extension |
| `db backup --follow`, `db restore --force` and `--abandon-above`, and the setting `backups` | Nothing |
| One client's junk delays no other; the TypeScript and Rust clients as libraries | Nothing |
| A standby, `kestrel wait`, `kestrel join`, data of `385e602`, and QUIC under delay or loss | Nothing |

## The runs

All are of `40f65fb0`, built for release, with new seeds, and each was made once. The two shared scripts were not changed. Up to four runs shared eight cores,
and kept at most 6.7 busy. The load average is that of all 32 cores, of which the others ran the test suite. "Liars" is a build with all features, and the others have the default ones.

| Run | Seed | Load average | Verdict |
|---|---|---|---|
| `outside_check.py` | none | 19 to 32 | Passed. On duty in 2.1 s, complete in 3.7 s, no vote missed, 3,000 transfers a second |
| The same, with 3 of 9 wiped on a halted chain | none | 19 to 80 | Passed. On duty in 1.7 s, complete in 6.9 s, no vote missed |
| `promise_check.py` | `4f28c97b` | 19 to 130 | All 29 held. 4 validators, 179,637 transfers, 56,070 queries, 86 starts |
| The same, with `--validators 4` and liars | `a02f3351` | 19 to 130 | All 29 held. 222,813 transfers, 66,107 queries, 94 starts |
| The extension, with liars | `3ebbea0d` | 27 to 130 | **Broke P20 once**, see below. All else held: 2,131 queries about many accounts, 197 payrolls with 25,275 rows and 247 kills, 92 backups of which 14 were killed, 2 restores |

## A clean stop that aborted

A node that was told to stop 0.13 s after its start ended with `SIGABRT`, and logged nothing about it. Its next start was sound.

The first guess, a panic in the stop, was not borne out: 422 such stops on loopback all ended with 0. But QUIC is used only on ordinary packets, and with an MTU of 1,500 there, 4 of 327
aborted. All three core dumps that were kept show the same. `kestrel run` does not wait for its runtime, so the main thread is in the exit handlers, where the library `aws-lc` locks its random
generators for good. Meanwhile a worker that dials over QUIC asks for random bytes, and aborts on that lock. All is saved by then, so only the exit code is wrong. The test suite's fault scenarios have larger packets, and cannot see this.

## A payroll that was never paid

Two trials of the extension ran on one core, with a build from before `0b48335f` and a load average of 60 to 110. The script sets `max_per_sender` to 200. In the first trial (`trial1`) payrolls did not end, which broke P31. The second (`trial2`) was
stopped after 100 s, and showed why. `send --csv` offered 450 rows as one batch, every node refused all of it, and the command tried the same batch until its timeout. A run cannot be called off, so the key could pay nothing more.
The client now halves its window, and the run at `40f65fb0` had the same sizes of payroll.
