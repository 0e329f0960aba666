# A payment that could not be printed was paid by the next command

**If `kestrel send` could not write to standard output, it failed without a word of its payment, and the key's next `send` paid it.** The error now says that the
payment may or may not be paid, and how to find out.

**How it showed.** A reader of the code found it. With the output on a full disk, the whole error was `No space left on device`. With a pipe whose reader had left, the code printed no
error at all. Somebody who took either for a refusal might have paid in another way.

**The cause.** The payment is put in the key's record before its id is printed, and a failure to print was passed on bare.

**The fix.** Every line that `send` prints about a payment fails with that warning, also on a broken pipe.

**The cost.** `kestrel send | head -1` can now print an error.

**The test** is `a_payment_that_cannot_be_printed_is_named_in_the_error`. It failed without the fix.
