# A blank validator skips the blocks that it is too late for

- **Decision.** A blank node jumps over the large blocks that were on their way when it started. A block's paths are read while its parent is executed, and only once.
- **Main figure.** Behind blocks of 32,000 at the real size, duty took 2.0 s, against 4.6 s before, in one run each.
- **Status.** Current. The slowest of 99 modelled joiners still takes 6.5 s, and four slow cores miss the aim of 5 s by far.

## The problem

Behind a burst, the slowest joiner took 9 to 13 s, [on 22 machines](../runs/separate-machines.md) and [in the model](../runs/model-of-300-after-streaming.md). The timelines showed why.
A joiner spent its first 2 s on a block for which its fence forbade it to vote. It was then a second behind, and gained only about 0.1 s on each block.
Even after waiting a second for the parent, it waited another 0.3 to 0.6 s for the witness.

## The steps

Four validators had 7 million stored accounts among 1.5 billion computed ones, 15,000 transfers a second, 1 Gbit/s and an MTU of 1,500. The joiner had four cores, and started after 3 s of five times the load.
Duty here is the first of eight votes in a row. Each row is one run and includes those above. The machine's other cores were busy, which changes the speed of these by a third from run to run.

| Step | Duty, s | Its first four blocks, ms | What the log showed next |
|---|--:|---|---|
| `c194c90c` | 4.6 | none, 1,412, 1,410, 1,296 | Reading ahead ended with a block's last slice, and the rest waited for the parent |
| `9856cc0e`: the rest is read meanwhile | 4.5 | 2,036, 1,620, 1,175, 734 | It read 56,000 keys for its own turn, and then lost that |
| `b8b23038`: a final block is no longer held back for its execution, so a late node knows its lag and passes. Slices wait for a node that is not ready | 5.0 | none, 1,728, 1,606, 1,378 | Two loads that began within 0.1 s each fetched the same 63,486 keys |
| `99dd64c0`: a load looks for others and announces itself in one step. `508cb49c`: the second jump, after which slices are read again | **2.0** | none, 318, 163, 100 | The skipped block's review executed it all the same, which that commit then forbade |
| `881a03ff`: it takes the slices of the leader after its own turn. With three cores, a quicker state layer and [other trials](behind-a-backlog.md#a-second-look) | 2.2 | p99 of all: 403 | |

So the first two steps gained nothing by themselves, and the next two were timed only together. The checker found every promise kept in the last run.

Among 300 in the model, 99 joiners were then on duty after 2.9 s at the median and 6.5 s at worst, while the host added 12.6%.
`c8264d46` therefore skips any large block of the first 3 s that is final before its execution has begun. **Its gain is not shown.** In one pair of models of ten validators it applied to one joiner of three, and all were on time from the same block.

On 22 machines with four slow cores, the wait for the parent fell from 816 to 31 ms at p99. But duty took **12 s at the median and 48 s at worst.** Those lacked AVX-512, and the backlog never drained.
A block of 32,000 took a joiner 1.0 to 1.2 s with no lag at all, and some full validators as long. Only less work for each transfer helps there.

## Not built: a vote on the parent's certified root

A node could fetch a block's paths under its parent's root, and not execute the parent. But what it had read ahead under an older root is then of no use, since only the parent's paths lead down to it.
Nor is what it holds. By calculation, a slice's key then takes 18 hashes where it took 10, so a node that is late once may stay late. And the head would still have to pass the parent.
An empty store has nothing to lose, so only it skips.

## Wrong guesses and failures

- **That a jump over one block is free for an empty store.** A query's path counts as held 0.2 s later, and to lose it would break `keeps-state`. So such paths are not stored meanwhile.
  To delay every process's first write failed two simulations of the syncer, so only a blank node asks for it.
- The second jump also marked the store as having old state, which made the whole fill compare before it fetched. We missed that, and `8039c1a8` fixes it.
- A joiner learns of slices that left before it was connected only from the proposal, and has them 0.6 s later. To ask at once was not built.
