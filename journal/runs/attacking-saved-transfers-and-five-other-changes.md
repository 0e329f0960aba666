# Attacking saved transfers, and five other changes

An independent tester (a model) found two small faults in the changes up to `e3f946db`, and no loss, wrong answer, double payment, halt or crash. One is fixed.

The networks were four validators and at most one follower, as processes of the default build of `bfa59d47`. Several shared four cores of a busy machine, and each case ran once. No node lied.

## What broke

| Fault | Seen | Cause | Now |
|---|---|---|---|
| The runbook's way to open a private chain again: delete the file `private`, and restart | The two validators that had closed themselves had the file again 2 s later, and kept it through their restart | A closed node wrote it every second if it was missing | It is written once. `a_validator_without_the_setting_closes_itself_for_good_and_then_follows_its_list` fails without that |
| In a halt, a node accepts a transfer and stops. Just after its start it gets a rival with the same nonce | The later one became final, against P24 | A start waits up to 2 s for a block before it takes up what was saved, and accepts transfers meanwhile | Open, as KI170: `a_rival_that_comes_during_a_start_waits_behind_the_saved_transfer` is expected to fail |

Only one of the rivals is paid, and a node that forgot the earlier one gave the same outcome. To keep the order, a start would have to refuse or hold every client until all is taken up.
That takes a read of accounts for each batch, which an incomplete node cannot bound. It was not built.

## What held

- **Saved transfers.** In a halt, a node took 30,000 and was stopped three times, once 1 s after its start. Its `data` was then wiped, and all were paid with none sent again.
  So were 6,600 in a mempool of 8,192 that also held 1,500 parked ones. Of 60 pairs of saved rivals the earlier won each. Ten that had become final meanwhile were called `final`.
  Six damaged files (random bytes, zeros, notes alone, notes among transfers, ones, flipped bits) ended no node. A start of `728ee5cb` in between left the file alone.
- **Closing.** One private validator of four closed nobody. With the second, the other two closed within a second, and a follower got no further block. One of those two was wiped, and became complete.
- **The coming leaves.** Three validators had the fill off, and all four nodes were killed together, four times. Each time the three made five more blocks without the complete one, within 11 s.
  The transfers were paused meanwhile, and no earlier build was run as a control. A mistake in the script ended it before the answers were compared with the blocks.
- **A full disk.** A validator's disk was filled while one archive was away, and its newest headers were cut off. Its start ended with 1. With the archive back, the next one deleted the oldest file and voted after 11 s.
  Alone with the archives, it then gave 160 sampled blocks unchanged.
- **A cancel across a refounding.** Six cases: a plain one, a payroll of 20, other payments before and after the second cancel, an equal payment without a name, a cancel that was killed, and a copy that paid first.
  No copy paid after the second cancel had succeeded, and the last case said "too late". On the old chain, the client of `728ee5cb` ended with 1 on a cancelled file, and paid nothing.
- **`safe-to-stop`.** With the mesh cut between two validators, it stayed shut for 20 s at one of those and at a third, and passed after the cut. It also passed at the one new node among three of `728ee5cb`.
- **`db fold`** refused a running node and a folder that is no home, and `db verify` passed after it. `728ee5cb` held the same share after a crash and a fold, but also without the fold, so that case shows only that it does no harm.

## Seen, and left

- After a second cancel has come too late, a copy of the file under another name, beside the same key, still says "cancel it again".
- A parked transfer can be called `pending` after a start. That is within the meaning of the status.

## Wrong guesses

- The first full disk stayed full through four starts with both archives back. No node had yet warned that its history exceeded the bound, so most likely its oldest piece still needed those blocks. The second run waited for that warning.
- Four gates asked at once all timed out after 10 s. One alone takes just over 10 s, and holds the others back.
