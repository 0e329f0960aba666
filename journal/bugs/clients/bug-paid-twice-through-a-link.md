# `send --once` paid twice through a symbolic link

When a payment had lost its nonce, the command replaced the link and not the file. It now follows the link at its start.

**How it showed.** A command was killed before it sent, and a copy of the key took its nonce. The payment was tried again
through a link to its file, and then by the file's own name. Both succeeded, and the receiver had 600 for 300.

**Who found it.** A tester of the clients, on `13e0537`.

**The cause.** The real file still held the lost payment, so the second run proved that loss again and signed another.

**The fix** resolves the paths of `--once` and `--record` once, before anything reads them. It costs nothing. A hard link
or a copy of the file is still a second name for a second payment, once the first has lost its nonce.

**The test** is `a_payment_whose_file_is_also_named_through_a_link_is_made_once`, which failed without the fix.

## Copies and hard links

The cause was wider: nothing but the file itself said that a lost payment had been signed anew. The successor is now first written beside
the key's record, under the lost payment's signature, and every name or copy of the file takes it from there. The file is replaced in one
step, where it was removed and made again, so a run that cannot sign no longer leaves a link to nowhere.

Never signing anew would also cover a copy of the file that is used with a copy of the key and a record of its own. We did not choose that,
since scripts rely on a second run making the payment. That case remains: the chain has nothing by which to tell a successor from
a new payment of the same amount.

Our first version replaced the successor's file freely, trusting the key's lock. But two copies of a key that share a `--record` have two locks. Run at the same time on two copies
of the file, they paid twice in three trials of four. The first successor to be written now stands.
