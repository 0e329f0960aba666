# No client learnt a change of the set from a block

**All three clients now take a handover from any block or account proof that they verify.** At a set's last block, a call waits for one more block.

**How it showed.** An independent tester (a model) replaced three of four validators, and gave a proxy their keys. Each client's watch verified and gave the old set's last block, whose header lists the replacements. It then gave a deposit of 777,777,777 in a child block that the retired keys had signed.

**Cause.** A client fetched handovers only when an answer named a set that it did not know. A liar need never name one.

**Fix.** A client keeps the highest header with changes that the newest set has signed.

- If that is the epoch's last, it is the handover, and the client moves on to the next set at once. The block itself is then a retired set's, and needs its link to the next set's first.
- If it is earlier in the epoch, the set signs no later epoch. An answer from one makes the client fetch handovers, and is refused without them.
- A client that accepts stale answers may be reading a chain that has halted on that block, where no link will come. It moves on only when anything else is shown for that height or a later one, or when it fetches handovers.

**Options that lost.**

| Option | Why not |
|---|---|
| Move on, but give the last block on its own set's word | Weaker than before. A poll from an honest node used to reveal the new set, after which the block was read again with its link. With the set already known, a forged last block would have passed that poll |
| Only refuse later epochs, and never move on | The retired keys could still sign another last block, with other balances, and a poll for it |
| Hold fetched handovers to a change that was announced earlier in the epoch | Keys that have leaked could announce one falsely, and the client would then refuse the true handover for ever |

Tests: `a_client_learns_a_change_of_the_set_from_the_block_that_has_it` in Rust, one of the same name in TypeScript's `forgeries.test.ts`, and Python's `test_retired.py`.
