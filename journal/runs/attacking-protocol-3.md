# Attacking protocol 3

**An independent tester (a model) found no fault in the protocol's bytes or in the node, and seven in the command and the Rust client.** All seven are fixed. Nothing was paid twice.
The runs are those of [`protocol_3.py`](../../checker/findings/protocol_3.py): five or six nodes on four busy cores, with fees of 1 and 10, once each unless it says otherwise.
The Python model executed their blocks again and computed the roots. The tester had seen the authors' notes, so it knew what they had not run.

## What broke

| Fault | Cause | Now |
|---|---|---|
| `statement --month` showed two of four rows, and said that none was missing | The rows were proven between two heights, but those were a node's word | Verified headers around each end must bear it out. That costs two blocks, and fails if the nodes have dropped one of them |
| The documented loop with `--within 5s` paid after a halt of 20 s, and another after late funds | A try that could sign nothing saved nothing, so the next began its own clock | A name's first try saves its deadline before it asks a node. Once that has passed the command exits with 5, or with 2 for a file of `--once`, which another machine may yet make |
| After a refounding, a file of `--once` took a void block's outcome for its own. Its command then failed, waiting for that height | A bundle's successor keeps its salt, and often its nonce. Copies compared only the first record, which has no signature | They compare the seals too. It showed in 2 of 304 jobs, in one run of two, and in none of 114 afterwards |
| `submit` of a cancel that had lost exited with 5, "never will be", while the payment was paid | It spoke of the cancel | It exits with 1, and says that the cancel came too late |
| A payroll that was cut within its last reference passed its total | The total guards only amounts | A last `reference` or `split` needs a line end after it |
| A split that was left open after it had lost its first nonce held up its key | Only its own command filled the gap | The key's next command does too |
| `a;=1+1` was a formula where `;` separates cells, and `May 2027` a day | Only a first character that is no letter got the apostrophe | So does each part after `;`, and an English month or truth value. No spreadsheet was run |

Three of these are one mistake: a proof or a promise began one step after the thing that the user asks for, which is a month, a time from now, or the payment behind a cancel.

## What held

- **A storm** of 10,400 submissions: overlapping rivals, gaps, overdrafts, deadlines that race, six policies with changing signers, flipped bits and shuffled records. One leader of four backdated, sent bad bodies and made two blocks, and there were seven restarts and two wipes.
  All 72 roots, 38 statements, the fates and the supply were right. No bundle was final after either deadline, though only one final block was backdated. No receipt with a flipped bit passed.
- **The switch** from a loaded chain of `728ee5cb`, with its payrolls, watch, follower and backup running, and a blank joiner three blocks before. The payrolls and the watch stayed right, and the other two stopped with the reason. An old disk, a restore and a refounding crossed it.
- **605 payments and payrolls in two runs,** each in several copies that were killed, crossed by rivals and cancelled at random, and then taken across a refounding. None paid twice, or after a cancel or exit code 5. Nor did the old command's copies of the plain ones.
- **A flood** of unfunded, forged and lapsed bundles of up to 16 signatures, 550 requests a second from one address: payments took 0.8 s, as before. Then all five states were deleted, and rolled from a backup of height 1.
- **68 other spellings of a payroll** with both new columns were read rightly or refused with their line.

## What is left

- Junk bundles from a peer, full blocks, and a changing set were not tried on real nodes. The first two, and many backdated blocks, [came later](four-last-targets.md).
- The adversary's `two_blocks` had come to make two empty blocks. Now one has payments, except among colluders.
- A named payment that was never signed cannot be cancelled, since a mistyped name would pass for one.
- `kestrel transfer` with the id of a trailer's note calls honest nodes liars, and exits with 75.
