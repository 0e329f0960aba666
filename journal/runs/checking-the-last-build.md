# Checking the last build from outside

At `159e75fc` no run from outside had a wrong answer, a fork, a double payment or lost data. One failed P35, most likely because its disk was never full.

Someone who wrote none of the product reviewed what had changed since `6fd42fcf`, and then recorded what clients sent and got while nodes failed under load.

## By reading

**Tests.** Each changed test, scenario and judge is as strict as before, or follows a rule that changed on purpose. Four [planted bugs](../testing/planted-bugs.md) that had not been caught now ask for less:

| Planted bug | Change | Now |
|---|---|---|
| `unread-blocks-count-as-whole` | Its edit became coarser | The finer edit is back as `unread-record-is-confirmed`, and we saw its test fail |
| `lost-blocks-never-replayed` | It also removes a timeout | Accepted, since the old edit only cost 8 s. No planted bug shows that delay |
| `size-guessed-while-opening` | Dropped | Accepted, since it did no harm that could be measured. Its line is untested |
| `jump-refetches` | A test of the syncer took the place of the scenario `joiner-jumps` | Accepted, but no planted bug now tries the checker's bound on what is fetched after a jump |

**The fence.** `72d46cf6` only withholds a claim, so it can admit no vote that was refused before. A newcomer's own fence still counts its old timeout, but believes nothing of that epoch.

**The manual.** The cut lost no numbered promise and no upgrade step. Six smaller rules had gone, and are back: two bounds of the state port, the 150 s in which a closed port shows among 300,
the count of copies before a removal, the refusal of another chain's snapshot, and that a node does not start if it cannot list `data/`.

## What the new commands promise

The outside script [judges 29 promises](checking-the-streamed-blocks.md#what-the-outside-script-does-not-judge). A new extension imports it unchanged, and checks these beside its load, crashes and partitions:

| Command | Promise | Tried with |
|---|---|---|
| `join` | It writes the chain's genesis, or nothing for a false digest. Its candidate can be added, and votes | A dead URL among the three, and faults while the change waits |
| `run --standby`, `validator promote` | A standby answers and signs nothing. Promotion is refused while the primary signs, and otherwise takes seconds. Only one of the two signs | A primary that is killed, paused or cut off, and returns. Meanwhile f others are down |
| `wait` | It succeeds only if its condition holds | Wiping every validator as soon as it allows, with no follower left. Asking with f away, and with only f other copies |
| `db backup`, `db restore` | A folder restores at least the height that was reported, to a true root, and rot in it is mended | Kills of both, sources that are incomplete or being wiped, and an audit of the restored node alone |
| `send --csv --once` | Each row is paid once, in the block that is printed | Kills, copies of the key and of the run's file, equal rows, and a third copy that takes nonces |
| Many balances | All are right for one final height, which is recent or the one asked for, and the proof holds | Up to 600 by the API, and 10,500 by the command |

Its judge caught all seven lies that we planted in a record. No run here verified a BLS signature but that of the upgrade, and none cut power or delayed packets.
Nor did any try `db restore --force` or `--abandon-above`, the setting `backups`, or `join` on an expired chain.

## The runs

The command came from `cargo install --locked --git`, and ran outside the checkout. Each run had two to four cores of its own and was made once. The two outside scripts were not changed.

| Run | Seed | Validators | Transfers | Queries | Starts | Verdict |
|---|---|--:|--:|--:|--:|---|
| `promise_check.py` | `eaadf4c9` | 5 | 202,875 | 71,388 | 90 | **Failed P35 once.** The other 28 held |
| The same, with liars | `4466bfb4` | 4 | 230,492 | 66,321 | 92 | All 29 held |
| The same, for 25 minutes | `11f6e48c` | 4 | 492,269 | 135,308 | 241 | All 29 held |
| The extension | `88fa7836` | 4 | 231,401 | 62,225 | 78 | All held |
| The extension | `25303427` | 7 | 219,584 | 88,742 | 80 | All held |
| Its trial, on an earlier debug build | `trial1` | 4 | 45,981 | 35,744 | 27 | All held |
| `outside_check.py` | none | 4 | | | | Passed. On duty in 1.9 s, complete in 3.9 s, no vote missed |
| The same, with three wiped on a halted chain | none | 9 | | | | Passed. On duty in 2.8 s, complete in 8.6 s, no vote missed |
| [The upgrade from `385e602`](checks-before-the-release.md#the-upgrade-from-385e602) | none | | | | | All three forms were right, and complete in 3.9, 4.3 and 9.0 s |

The extension's two runs had 829 payrolls with 106,401 rows and 899 kills, 5,215 queries about many accounts, 720 waits and 8 restores, each after a killed one.
Of 714 backups, 290 were killed and 63 ended with an error. Eight promotions took 0.7 to 1.0 s after a kill, and otherwise 3.4 to 4.2 s.

## The full disk on which a node went on

The script caps a node's disk at 8 KiB above what it uses, and expects the node to exit within 40 s. This one voted on, and warned of nothing.
It had stored what it signed: it served those blocks, and after a kill it started at the newest height.

It had just finished a fill. We played that seed's first four episodes four more times, only to watch its disk. In two runs without a cap, it deleted 10 of its 25 MiB, which were replaced heaps,
at 111.3 and 111.4 s. The failed run's cap came at 111.6 s. In two runs with the cap the disk did fill, and the node exited as promised.

So we conclude that the deletion came just after the cap, and left room for the 40 s. That is an inference, since the failed run did not record its free bytes.
The verdict stands as failed. The script would have to see that the disk stays full.
