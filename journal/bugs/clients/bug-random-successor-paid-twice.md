# An older copy of a file of `385e602` paid a second time

**A `--once` file that an earlier release began is no longer signed anew once an equal payment has used its nonce or a later one.** The command names that payment's block and nonce, and pays nothing.

**The problem.** When a payment lost its nonce, `385e602` removed the file and signed another with random bytes. An older copy of the file [derived its own
successors](../../clients/derived-successors.md), took the random one for a stranger, and paid. We believed that this needed another record, since the code looked for the successor beside the record.
That was wrong: only an unreleased build had kept it there. `385e602` kept nothing, so any record paid twice. That lookup is deleted.

| Option | Why not, or why |
|---|---|
| Never sign an old file anew | It refuses also where the chain proves that nothing was paid |
| Take the first equal payment as the file's own | A monthly rent would be reported as paid by the next month's |
| Scan the blocks for an equal payment, and then sign | A second way to read blocks, and a random successor could become final between the two steps |
| **Stop the line of successors at an equal payment** | The line already settles every nonce from the lost one on, and each verdict says whether the winner was equal |

**Why it is enough.** A random successor had the sender's next nonce of its time, so the line meets it. If it is still pending, the two compete for one nonce.
Whichever loses sees an equal winner, and stops. That is why the file's own nonce counts too.

**Telling the files apart.** A new file says `knows_successors`. An old one does not, however often it is rewritten. It also skips no nonce on the record's word: if `385e602` removed the
file and then failed, this release may have made the payment afresh, and recorded it as a plain one.

**The cost.** An old file is refused although the equal payment may have been for something else. Nothing on the chain or in the file can tell. And `385e602` itself still pays twice if it is run on a copy.

**The test** is `an_older_copy_of_a_file_that_385e602_has_signed_anew_pays_nothing`, which failed before.
