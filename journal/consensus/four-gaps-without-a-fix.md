# Four gaps that we could not close

- **Decision.** Snapshots with memory, a pause that no clock shows, a violation that no disk records, and chains that once abandoned blocks all stay known issues. A review had doubted each proof, and proposed a fix.
- **Main figure.** None. This entry is *reasoned*, and nothing was built for it.
- **Status.** Current.

Each gap has two runs that a node cannot tell apart, and in one of them a promise makes it go on. A fix must add a difference between them, or give that promise up.

## Snapshots that include memory

Three of four validators are paused, and wake to hear only each other. They must go on. Three copies of those paused machines that wake a second time have the same bytes, and hear the same.

| Proposal | What it would do |
|---|---|
| Treat a new generation id of the virtual machine as a reboot | It adds a difference, but only where the host offers it and tells the truth. As far as we know, Linux passes it on only as an event, which a container does not get. We had no host on which to restore a snapshot, and did not want untested code in this rule. It is the one worth trying |
| A signer or counter outside the machine | It moves the gap to that machine, and is a new feature |
| Doubt after every long pause | It halts every chain whose machines were suspended, and misses a restore that no clock shows |

[Terms](terms.md) do not help, since the copies hold the same ones.

## A pause that no clock shows

A request without a time reaches a node that is in the state it had before its pause. To differ, it must hear from others after the request has come. A peer may lie or have been paused too, so that takes a quorum.

The review was right that [the 501 ms of our attempt](../bugs/chain/bug-old-answer-after-a-hidden-pause.md) came from polling twice a second, and that a shared poll at once would take one round trip to a quorum. But then
anybody's queries set the rate of polls. Over links of 50 ms that is 20 a second for each node that is asked, ten times today's most, and each has every validator sign. A plain query would also take that round trip in place of a millisecond.
The fault breaks an assumption, A5, and every client of ours avoids it for nothing.

## A violation that no disk records

If no disk takes a write between the violation and the reboot, the disks are those of a node that lost power just before it saw anything. That node must serve its blocks, also alone in a halt.

A mark "running" that is written beforehand is set in both runs. A poll afterwards shows that the tip is recent, and not that older blocks are true. Only an operator could tell, and would have to after every power cut of every node.

## A chain that has abandoned blocks

Both histories have true certificates under one chain id. A client that is shown only the abandoned one sees what it would have seen before the abandonment, when it had to believe it. Its poll already keeps it from taking that for the
present, unless a quorum attests to it. For old blocks it needs a new input, and [a new genesis](../recovery/one-chain-id-one-history.md) is that input. The changelog asks for one before the upgrade.
