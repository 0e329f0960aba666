# Attacking the last mechanisms

**Reading the changes from `6fd42fcf` to `5251338c` found two faults in them, and two in older code.** All four are fixed. Only the slow promotion was also reproduced on real processes.

## What was found

- **An invalid block kept its transfers from the next leader.** To feed that leader sooner, a node notes a proposal once its signatures hold, and passes over its transfers until it is overdue, after 1.5 s.
  But the view of an invalid block ends at once, so a faulty leader could empty the next honest block too, against P42. A node's own `nullify` of the newest block now counts as its being overdue.
  Waiting for the execution again would have undone the gain, and acting on the verdict would miss a leader that ends its own view. Only the router has a test of this.
- **A new state's folder could stay unsynced.** Its name was synced after the store had opened, and only if the folder had been empty. After a kill between the two, the `syncfs` of
  the first restart used to make up for it. The sync now comes first. No test kills a node there.
- [A rotten block of a backup was offered again](../operating/backups.md#a-folder-is-no-copy), and [peers dialled a paused primary](../consensus/one-key-twice.md) while its standby's call waited.

## What held

| Mechanism | How we know |
|---|---|
| Jumps by witnesses | Read. Beyond the older rules, each further futile jump needs blocks a third smaller, so there are at most about 25. A replay that races a jump ends below the jump's block |
| The gate before an engine's first view | Read. It opens also when the reader of votes ends |
| The digest of `join` | Read. It or the chain id covers every field of genesis |
| Old files of `--once` | Read |
| The exit without handlers | Read. The only output that is not written by lines is that of `completions`, and all five scripts ended whole |
| The leader's window | Read. A faulty leader that pays for a full block raises everyone's window, so a leader on a thin link can lose a turn behind a backlog. It is then wary for 32 blocks |

## Fees across the switch

`385e602` made a chain with an account fee and 200 empty accounts, and this build ran it. Payments to them in blocks 18 and 19 cost no account fee, and those from the switch at 20 on did.
A follower that was stopped from the start until block 24 replayed to the same balance. A restore rolled a piece of height 0 over 25 blocks, with 108 such payments, and all nodes were complete after a kill.

Before the switch, `send` refused a valid payment whose sender did not hold the fee. The mempool and both clients know only the newer rule. That costs time. [The mempool was mended later](../bugs/mempool/bug-empty-account-needed-the-fee.md).

## The operators' old reports

| Report | Outcome |
|---|---|
| Folders on several disks, a limit on threads, a mounted key | The reporters' scripts pass. The first one's setup had to allow for the `data/` of a new home |
| A repeated row of genesis, a piped key, a founder's ports, the doubled error, the advice of `watch`, a newcomer's margin | Each was run once, and is fixed |
| The TypeScript client's repeated checks, the status with the fill off, `current_exe`, `memory.high`, the clock at boot, a passing failure to make a ring | Fixed, by reading |
