# A client that read steadily was cut off

**The node took a socket that was not writable for a client that read nothing.** A write that waits is now tried every second.

**How it showed.** An independent tester (a model) read 4 KB every 0.1 s, and got 1.9 to 2.7 MB of a block of 10.2 MB (I13).

**Cause.** Linux calls a socket writable only once a third of its buffer is free, and the buffer grows to megabytes. At that
pace this took longer than the 10 s for which a client may read nothing.

**Fix.** The kernel takes more as soon as any of the buffer is free, so a write that ignores the socket's readiness shows
whether the client has read. `TCP_NOTSENT_LOWAT` was not tried: it would change the buffering for fast clients too.

**Cost.** One system call a second for each stalled connection. The node still sees progress only when the client's TCP opens its window.

**Test.** `a_client_is_cut_off_only_once_it_reads_nothing_however_large_the_buffers` fails with the fix taken out. The tester's
client now gets the whole block.
