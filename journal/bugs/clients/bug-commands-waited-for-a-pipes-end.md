# Two commands waited for the end of a pipe that stayed open

**A signer that started an agent hung its payment, and with the folder's lock all others of that key. A passphrase in a pipe that stayed open hung any command.** OpenSSL opened the same key through the same pipe.

**Who found it.** An independent tester (a model). The signer had printed a right signature, and was a zombie.

**The cause.** Both read to the end of a pipe, which comes only when every process that has inherited it has closed it.

**The fix.** The passphrase is read up to its line's end. A signer's output is read until the signer has exited, and for two more seconds if the answer is still short, since a filter may pass it on late.
A file in place of the pipe would need a writable folder, and would put no bound on a program that prints without end. A socket cannot be opened as `/dev/stdout`. Both are *reasoned*. Looking every 2 ms adds about 1 ms to each signature.

**The tests** are `a_signer_is_done_when_it_exits_although_its_agent_keeps_its_output_open` and `a_passphrase_is_read_from_a_pipe_that_stays_open` in `crates/cli/tests/cli/guarded_keys.rs`.
