# In TypeScript, one old payment left later paid ones open

**`sendAll` gave the first error to every payment whose nonce was used, without looking for any.** It now searches [as the Rust client does](bug-one-dropped-block-left-all-rows-open.md).

**How it showed.** An independent tester (a model) sent two saved payments again when only the first one's block was dropped (I6). Both were `open`, and the second alone was `paid`.

**Fix.** Only the payments below the sender's lowest nonce in the kept blocks stay open. An error that is not retryable and comes from no search counts for one payment. After a timeout the old rule stays,
since ten thousand timeouts in a row would never end. [The cost](bug-rival-beyond-the-newest-blocks.md) is that of reading the kept blocks.

**Test.** "payments in kept blocks are paid, though the blocks of earlier ones are gone" failed without the fix.
