# Checking every promise under protocol 3

- **Decision.** The check of the promises now follows protocol 3 and covers the newer mechanisms. It is in the repository, and should be run again on an idle machine.
- **Main figure.** An independent tester (a model) found no wrong value, lost block, fork, double vote or double payment, on `ff1869b5` or on that day's earlier builds.
  **On `ff1869b5` the check is incomplete, and many limits on time were missed,** on a machine whose host took 25 to 75% of each core.
- **Status.** Current. No later commit was checked, such as `c0aee59b`, which changes the fill.

## How

The tester wrote none of the product, and went by the brief and the manual. [`promise_check.py`](../../checker/findings/promise_check.py) runs each node as a process in its own network namespace.
Its clients record all that they send and get, while a seeded schedule of faults runs. A judge then replays every block, computes every root, and checks the record.
It was changed for protocol 3 only in the trailer, the two leaves of a block, and the limit, which counts records. A second tester confirmed that it is as strict,
and found one gap, which the first version had too: exit code 1 of `kestrel transfer` says "not final", and was not judged. It is now.

Eight scripts beside it add clients, faults and judges. All but the last run the first script's clients and judges too.

| Script | Adds |
|---|---|
| `promises_records.py` | Splits, deadlines, shared accounts, forged and rival bundles, `cancel`, receipts, pages, statements and fees, under the first script's faults |
| `promises_refounding.py` | Every disk is lost, and a new chain begins on an earlier backup. Payers run again, and one node stays on the old chain |
| `promises_terms.py` | Eight failovers. Each replaced primary returns without `--standby`, also after all others have restarted, or while its successor is down |
| `promises_large_state.py` | 1.5 million accounts in 7 MB, at 2,400 transfers a second. Partners in shared reads crash, hang and lie. A joiner is killed, also during a stop, a fold or a start |
| `promises_archive.py` | Two folders as archives, which go away, come back empty and rot |
| `promises_overload.py` | Three times a limit of 500 for 90 s, into mempools of 19 blocks, with a wipe, a crash and long queries |
| `promises_private.py` | Modes of key files, two nodes that a private chain does not admit, and a reader on a joiner's link |
| `promises_gates.py` | Which gates have the other disks read back |

    python3 checker/findings/promises_all.py target/release/kestrel out/promises SEED

## The runs

**Earlier builds.** Each of the twelve parts ran to its end on four cores, two to four at a time. Eight ran on `fae65c84`, and four on a later build of the same day: records, refounding, terms and the private chain.
The table has each part's last run. Those that came before, while the scripts were written, are [below](#false-alarms-and-wrong-guesses).

**`ff1869b5`, first try.** Six networks began at once on twelve cores, just as the host began to take them. Chains made about 0.3 blocks a second, and the recorder was up to 13 s late.
Two parts ended early at a wait that ran out, and the rest were killed after ten minutes. Seven records with 826 blocks were judged as they stood. The archive's had not reached its first fault.

**`ff1869b5`, second try.** Four parts ran to their ends, two to four at a time, with new seeds, while the host still took a third to a half: liars and failovers, refounding, four of the eight failovers of terms, and the gates.
A fifth was killed within two minutes to make room, and was not judged. The table adds both tries up. The large state and the archives did not run on this build.

| Failed on `ff1869b5` | What the record shows | Was it the machine? |
|---|---|---|
| P2 twice, P95 | The values and roots were right. The answers came 4 s before any event of that height was read, and those then came all at once | Yes, as far as the record shows |
| P31 four times, P190 | Payments that were under way when a run was cut off, or final in a block that had not been read | The end of the record |
| P7 | One query got no reply within 3 s | Probably |
| P147 | `wait --for durable` passed between two statuses that were 9 s apart. That status came and went on the starved node | **Could not tell** |
| P26, seven times | Retryable refusals of transfers that the node had shown as final, also long after a start | **Could not tell** |
| P8, P18, P27, P51 | Waits that ran out. The wiped node was complete after 91 s, against 90, during a halt of 78 s | Probably |
| P19, P67, P206 | In the first try, chains made as little as one block in 20 s. In the second, five of 22 checks of P19 failed: votes took up to 2.8 s, while the recorder was up to 1.2 s late | Probably in the first. **Could not tell** in the second |

## The verdicts

A check is one comparison, such as of one answer, one vote or one transfer. Promises above P46 are the scripts' numbers for sentences elsewhere in the manual.

| | Promise | How | Earlier builds | `ff1869b5` |
|---|---|---|--:|--:|
| P1 | votes only for computed roots | Each vote event against the replayed root | 38,457 held | 14,549 held |
| P2 | answers are right for a final height | Each answer, proof and status against the replay | 533,881 held | **2 failed** of 197,082 |
| P3 | otherwise a retryable refusal | Each refusal's code and header | 15,168 held | 13,160 held |
| P4 | a quorum has synced each final block | It takes power cuts | not checked | not checked |
| P5 | no final block is lost | Each `final` event against the one chain, through all wipes | 30,145 held | 13,375 held |
| P6 | a restart keeps verified state | A joiner answers alone after a restart what it did before | 6 held | 2 held |
| P7 | `complete` is true | Audits of nodes that are cut off, and `db verify` | 177,990 held | **1 failed** of 63,750 |
| P8 | completes with one honest peer | Waits for completion, also from one peer in a halt | 116 held | **1 failed** of 50 |
| P9 | duty at 300 validators | It takes many machines | not checked | not checked |
| P10 | votes on blocks of 20,000 keys | It takes an idle machine | not checked | not checked |
| P11 | 100 rejoin at once | It takes many machines | not checked | not checked |
| P12 | catches up before it votes | The height of each vote after a lost disk | 38,457 held | 14,549 held |
| P13 | no old answer, no false `ready` | The age of each answer and each `ready` | 347,521 held | 132,749 held |
| P14 | nothing irreplaceable is lost | Only through P5, P7, P27 and P145 | not checked | not checked |
| P15 | one chain | Parent, leader and number of signers of each block | 4,675 held | 1,927 held |
| P16 | valid blocks, fees and roots | Each transfer, trailer and root, replayed | 1,372,099 held | 217,455 held |
| P17 | no double vote | All vote events, by key and view | 40,951 held | 18,292 held |
| P18 | the chain recovers | Waits after each episode | 359 held | **1 failed** of 146 |
| P19 | on duty within 10 or 15 s | 30 votes and 30 s of answers after some episodes | **3 failed** of 68 | **32 failed** of 55 |
| P20 | no crash | Exit codes and logs | 52,027 held | 19,214 held |
| P21 | a true `quorum_margin` | Each status in calm spans | 3,554 held | 1,465 held |
| P22 | who leads |  | not checked | not checked |
| P23 | valid transfers become final | Each rejection, and that all valid ones became final | 1,383,458 held | 243,423 held |
| P24 | two transfers with one nonce | Twins sent to one node | 846 held | 204 held |
| P25 | an error changes nothing | Each error, and that refused batches never paid | 20,411 held | 4,525 held |
| P26 | true fates of transfers | Each lookup against the replay | 110,554 held | **7 failed** of 37,264 |
| P27 | the history is served | Blocks read again from each node's own disk | 35,389 held | **1 failed** of 11,272 |
| P28 | streams of payments | Each streamed block | 54,004 held | 36,387 held |
| P29 | streams of events | The order of `final` events | 30,132 held | 13,411 held |
| P30 | a clean stop keeps all | Heights of answers after a restart | 229,815 held | 76,522 held |
| P31 | `send` pays once | Payments that are killed, copied and run again | 9,166 held | **4 failed** of 2,735 |
| P32 | `watch`, `transfer` and `balance` | The commands' output against the replay | 22,930 held | 8,337 held |
| P33 | the three client libraries | Only the command ran | not checked | not checked |
| P34 | changes of the set | Additions and removals, with faults at the handover | 6 held | not checked |
| P35 | a full disk | A file system that is made full | 5 held | not checked |
| P36 | damaged files cost only a fetch | Flipped, cut and deleted files | 11 held | 5 held |
| P37 | backups, snapshots and `db reset` | Only through P163 to P172 | not checked | not checked |
| P38 | neighbouring releases | [Another tester](upgrades-and-old-bugs.md) did | not checked | not checked |
| P39 | the trusting period, and exit code 3 |  | not checked | not checked |
| P40 | key files, and a private chain | Modes, strangers and a read link. Not logs or the mesh's keys | 26 held | 25 held |
| P41 | bounds on queues and memory |  | not checked | not checked |
| P42 | junk, and fairness |  | not checked | not checked |
| P43 | full blocks behind a backlog | Sizes of blocks against what waited | 294 held | not checked |
| P44 | a quick return, and slow disks |  | not checked | not checked |
| P45 | the crates stand alone |  | not checked | not checked |
| P46 | the commands work as printed | Only the recipes that the episodes follow | not checked | not checked |
| P47 | a copied disk is noticed | The log after an old disk | 6 held | not checked |
| P48 | one key in two processes | Statuses after a primary wakes | not checked | 1 held |
| P51 | `durable` is true | A kill at that moment, then a backup and an audit | 86,917 held | **1 failed** of 35,681 |
| P54 | keys of small order cannot pay | A forged transfer | 414 held | 219 held |
| P57 | polls and balances are recent | Their height against the newest | 17,858 held | 7,086 held |
| P67 | a block a second | Blocks in calm spans | 6 held | **2 failed** of 5 |
| P69 | what a halted chain answers | Four queries in a halt | 8 held | 8 held |
| P84 | QUIC, and TCP without UDP | Datagrams counted, then UDP dropped | 7 held | not checked |
| P94 | documented errors | Wrong requests | 2,967 held | 1,715 held |
| P95 | many accounts at once | Each list and proof against the replay | 64,791 held | **1 failed** of 24,048 |
| P96 | named heights, and a true `gone` | Each named height and each `gone` | 55,294 held | 20,336 held |
| P97 | replies to batches | Each reply's counts | 20,596 held | 4,566 held |
| P98 | an accepted transfer is sent on | Transfers that are sent once | 422 held | 116 held |
| P99 | statuses of transfers | Each status and reason | 79,698 held | 27,809 held |
| P100 | headers, for good | Each page against the chain | 17,804 held | 7,657 held |
| P102 | `skipped` is exact | Each gap between `final` events | 29,740 held | 13,210 held |
| P103 | sets, handovers and polls | Each against the replay, with the polls' signatures | 29,112 held | 12,806 held |
| P104 | a replayed change is refused | A change sent again | 2 held | not checked |
| P113 | an unsound payroll pays nothing | Payrolls with one bad row | 624 held | 211 held |
| P115 | a payroll pays each row once | Payrolls that are killed and copied | 4,615 held | 1,733 held |
| P116 | `balance` of many, at a height | Against the replay | 1,229 held | 474 held |
| P117 | `transfer --height` | Against the replay | 1,186 held | 457 held |
| P137 | `validator checkpoint` | Against the replayed set | 1,238 held | 480 held |
| P144 | the health routes | Each reply | 84,498 held | 33,224 held |
| P145 | `/health/ready` is true and safe | Its height, and replacing every disk by it | 43,817 held | 16,005 held |
| P146 | `/health/ready` waits | Against votes and other nodes' statuses | 43,325 held | 16,076 held |
| P147 | `kestrel wait` is true | Against statuses and votes | 2,841 held | **1 failed** of 1,900 |
| P148 | `safe-to-stop` | Against who was running | 192 held | 140 held |
| P149 | `safe-to-wipe` | Against copies that are counted | 96 held | 36 held |
| P150 | `validator list` | Against who was running | 5,116 held | 1,761 held |
| P155 | a standby signs nothing | Its vote events | 268 held | 52 held |
| P156 | promotion | Beside a live primary and after a dead one | 33 held | 21 held |
| P159 | `validator move` | The margin at the new address | 2 held | not checked |
| P161 | the limit on blocks | Each block's records | 4,681 held | 1,929 held |
| P163 | `db backup` | A backup of a durable node | 1 held | not checked |
| P164 | a backup keeps what it had | Backups that are killed, and trial restores | 1,721 held | 949 held |
| P166 | a node serves its backups | Block 1 from a folder | 5 held | 2 held |
| P167 | `db restore` | A killed restore, then an audit alone | 538 held | 106 held |
| P170 | snapshots | A node started from one | 1 held | not checked |
| P172 | `db reset` | Cut off, and in touch | 2 held | not checked |
| P173 | a declared old disk | The log after one | 2 held | 1 held |
| P188 | a bundle applies whole | Each final bundle's form and signatures, and the fate of each sent | 3,226 held | 980 held |
| P189 | deadlines | Each final bundle's height and time | 1,199 held | 391 held |
| P190 | shared accounts | Signatures, too few signers, and rival files | 1,575 held | **1 failed** of 539 |
| P191 | a valid bundle becomes final | Each reply, and that all became final | 907 held | 338 held |
| P192 | receipts | Rebuilt byte for byte, with one flipped bit, and renewed | 7,934 held | 4,760 held |
| P193 | pages of an account's payments | Each page and each streamed row against the replay | 296,168 held | 89,684 held |
| P194 | statements | Each row and balance against the replay | 549 held | 393 held |
| P195 | burned fees, and the supply | Each answer's proof, and `db total` | 7,383 held | 4,406 held |
| P196 | payments with terms, and `cancel` | Each exit code against the chain | 3,916 held | 1,618 held |
| P197 | a new chain has every account | The new root against the old replay | 9 held | 9 held |
| P198 | paid once across a refounding | Each payment counted on both chains | 324 held | 140 held |
| P199 | the old chain harms nobody | Old transfers, and clients of the old chain | 102 held | 102 held |
| P200 | a replaced primary signs nothing | Each view of its successor | 143 held | 113 held |
| P201 | a kill keeps the logged paths | Accounts of voted blocks, asked alone | 33 held | not checked |
| P202 | right votes on shared reads | Votes in seconds in which tails came | 596 held | not checked |
| P203 | no deletion without two archives | Own disks while one archive is away | 61 held | not checked |
| P204 | archived blocks are served | Every block, also with one archive as the only source | 9,294 held | not checked |
| P205 | an archive that is away is no copy | `ready` and `durable` after 35 s without any | 3 held | not checked |
| P206 | the throughput comes back | Transfers a second, a minute later | 2 held | **1 failed** of 1 |
| P207 | gates have disks read back | One rotten byte on an idle chain | 2 held | 2 held |

**No run had** a power cut, a delayed link, more than seven validators, an archive in a bucket, or a reboot. No BLS signature is verified.
The lab's checker covers the first three and the signatures.

## What the earlier runs found

They ran on `fae65c84`, or on a later build of the same day. None showed a loss or a wrong answer. Five sentences of the manual were false, and were corrected.

| The manual said | What happens | Shown by |
|---|---|---|
| One page, that only `safe-to-wipe` has the other disks read back. Another, that `/health/ready` does too | That route does so on a validator with its fill on. A follower, and a validator with the fill off, were ready over rot that nobody had read | `promises_gates.py` |
| After a refounding, settle an open payment at the node that serves the old blocks | That node had no state, so the command failed after 30 s, each time. The recipe now restores the backup | `promises_refounding.py` |
| Then run it again on the new chain | `submit` saves nothing, so it exits with 1 there for ever. What the old node says is its last word | The same |
| `promote` returns once the node votes | It returns once the node may vote, which was 0.8 to 0.95 s before its first vote for a block | `promises_terms.py` |
| A limit of 65,534 keeps to one block a second | Blocks come early from 65,407 on | Reading |

The scripts follow the corrected sentences. For `promote`, a node that is killed within a second of it must vote in its next process. Someone else has read that change.

**Earlier findings under load.** At `728ee5cb`, resent transfers and full mempools had each made blocks shrink to under half of their limit. With the same two scripts, the last 30 blocks now held 500 of 500, in one run each.
A soak of 16 nodes on delayed links had seen returns of up to 13.8 s, and 24.5 s after a halt. Its first 620 s of 1,800, with the same seed, had 39 episodes. The worst return took 4.4 s, and 8.3 s after a halt.
That does not prove that busy cores had caused the slow ones.

## That the checks can fail

Each script has `--doctor`, which changes one entry of a real record at a time. Of the eight new scripts' 40 lies, all were caught. Of the first script's, 78 were caught and none missed, and that record had no place for six.
The check of `kestrel transfer` caught two more. On a chain that was not private, the check of P40 failed as it must: both strangers answered, and the link showed addresses in 50 packets.
No other new check was tried against a faulty build.

## False alarms and wrong guesses

| Alarm | Cause |
|---|---|
| `validator list` called a validator signing that had been paused for 13 s | It was running. The shell that had started the run ended, and the kernel continues the stopped members of an orphaned process group. The node had logged the SIGHUP. Start a run in the background with `setsid` |
| P19, for three of four validators, which the table counts | Most likely the recorder. Three networks and a judge shared four cores. The record had their votes 1.1 to 1.7 s late, while the stages that it shows for them added up to 120 ms at most, and the recorder itself was up to 0.64 s late. So the whole check runs only six networks at a time |
| A follower with archives refused 14 blocks as not on its disk | The new judge was wrong. A node that comes late copies only its newest `indexed_blocks` |
| `/health/ready` stayed shut for two minutes | Rightly: one validator had `history_blocks`, so the old blocks were scarce, and the link had 0.5 Mbit/s |
| The overload ended with 51 transfers waiting | It was no overload. Signing among the clients' hundred threads gave 800 of 1,500 a second. Another process now signs, and 76,000 wait |

A file of blocks is deleted only after 1,024 blocks, which take 17 minutes. So the archive's validators first run with clocks that are eight times as fast, which took 211 s, and are then started again with true ones.
