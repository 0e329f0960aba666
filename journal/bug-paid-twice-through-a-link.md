# `send --once` paid twice through a symbolic link

When a payment had lost its nonce, the command replaced the link and not the file. It now follows the link at its start.

**How it showed.** A command was killed before it sent, and a copy of the key took its nonce. The payment was tried again
through a link to its file, and then by the file's own name. Both succeeded, and the receiver had 600 for 300.

**Who found it.** A tester of the clients, on `13e0537`.

**The cause.** The real file still held the lost payment, so the second run proved that loss again and signed another.

**The fix** resolves the paths of `--once` and `--record` once, before anything reads them. It costs nothing. A hard link
or a copy of the file is still a second name for a second payment, once the first has lost its nonce.

**The test** is `a_payment_whose_file_is_also_named_through_a_link_is_made_once`, which failed without the fix.
