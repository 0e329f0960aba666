# Knowing who is signing

- **Decision.** Each validator tells the others whether it has voted lately, in one more byte of its keep-alive
  messages. Followers ask validators. From that, every node reports `quorum_margin`: how many more validators may fail
  before the chain halts.
- **Main figure.** With 31 validators, through kills, hangs, stuck disks and a halt, every node showed the true margin
  within 12 s. Going by the certificates of the last 30 blocks would have shown up to 15 of 60 healthy validators as
  missing.
- **Status.** Current.

## The problem

An unreachable validator was added to the set while one of five validators was down, and the chain halted with no
warning. No node knew how near to a halt it was.

## Certificates do not say

A certificate is made as soon as a quorum has voted, so it leaves out the slowest third, and mostly the same ones. Two
recorded runs on separate machines, in which every validator was up and voting, were replayed to count the validators
that were in none of the last few certificates:

| Window, in blocks | 60 validators: median, worst | 16 validators: median, worst |
|---|---|---|
| 1 | 19, 19 | 5, 5 |
| 10 | 0, 18 | 1, 5 |
| 30 | 0, 15 | 1, 1 |
| 120 | 0, 0 | 0, 1 |

The true figure is 0 throughout, apart from one joiner in the smaller run. A window that is long enough to be right
takes minutes to notice a crash, and no window is sure to be long enough.

## The other options, reasoned

| Option | Why not |
|---|---|
| Count the votes that arrive | In a set of over 20, votes go to three collectors. Sending them to all is the cost that [collectors](../consensus/collectors.md) removed |
| See who takes its turn to lead | A turn comes once in five minutes with 300 validators, and newcomers skip theirs |
| The leader puts a bitmap into its header | Followers would get it for nothing. But it changes the header that clients parse, and says nothing once the chain has halted, when it is needed most |
| Every node asks every validator | 1,000 nodes would make 300,000 calls a round |
| Signed heartbeats, gossiped | 300 signatures to check and 24 KB to fetch for each round, on every node. The signature proves little: a validator can sign heartbeats and no votes |
| **One byte in the mesh's questions and answers** | Chosen, in `42e196f` |

A quiet connection between validators already carries a question and an answer every 2 s, or every 7.5 s with 300
validators. A connection that is never quiet gets one extra message in 16 s, and a change is sent at once. Nothing is
sent on a new connection before its first question would be due, so a joiner has no extra message to send or read before
its first vote. A follower makes at most one call of 332 bytes every 2 s.

The byte is only the validator's own claim. One that lies makes the margin too high by one, but it could just as well
sign honestly and then stop. A certificate from the last 3 s outweighs what others say, so liars cannot fake a halt. A
follower takes the median of three validators' reports, so one liar cannot mislead it.

## What "signing" means

Our first idea was a vote within the last ten seconds. But on a halted chain nobody votes for a block, so everyone would
count as missing, and the operator would not learn whom to call. So it is counted in blocks: a validator has stopped
once eight blocks have gone by without its vote. That alone would miss a halt that is caused by validators which are up
but abstain, since no block goes by. So proposals count too.

A node that had just restarted first heard from its peers that it was signing, which was true only of the process before
it. The runbook's wait between two upgrades could have ended on that false report. A node now believes only its own
record about itself.

## Figures

One run: 31 validators, so with collectors, and 2 followers. They were at three sites with round trips of 50 and 150 ms,
on a shared machine at a load average of 70 on 32 cores. Statuses were read about once a second.

| Step | True margin | All validators show it after | Both followers after |
|---|---|---|---|
| The start | 10 | 8 s | 7 s |
| 5 killed | 5 | 4 s | 5 s |
| 3 more paused | 2 | 7 s | 10 s |
| 2 more with disks whose syncs never return | 0 | 10 s | 12 s |
| 1 more killed, which halts the chain | -1 | 3 s | 7 s |
| All 11 back | 10 | 7 s | 8 s |

Once a node showed the true value, it kept it until the next step. On 60 separate machines (`42e196f`, 3,000 transfers a
second), 17 validators were killed twice. Each time the margin went from 19 to 2 within 5 s, and was 19 again within 7 s
of their start. The times for 300 validators in the runbook are worked out from the mesh's timers, and not measured.

## Before a change of the set

The commands that change the set do not rely on this margin, which is one node's view of the present set. They ask each
member of the *future* set directly. A new member must also be up to date with the chain, and accept a connection at the
address that it will use as a validator. A follower used to have nothing listening there, so a wrong address or a closed
firewall would have shown only when its vote was needed. It now keeps that port open.

If a new member is down, that is only a warning as long as a quorum remains. Refusing it outright would have taught
operators to pass `--force` by habit.

## The rule in detail, at `fae65c84`

Validators tell each other on the mesh whether they are signing and complete. They also call each other's state ports, four
every 2 s, and a port counts as *closed* after two failures. Among 300 a round takes 150 s, so a port that another validator calls closed is tried at once. A follower asks validators what they have heard, and goes by the majority of 2f + 1 answers, or at most 15.
