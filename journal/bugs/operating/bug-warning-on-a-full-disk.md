# A warning that could not be printed aborted the command

**`kestrel watch` and `kestrel balance` aborted if their first node was down and their log was on a full disk.** No warning of the
command can fail now.

**Who found it.** A tester of the clients, on `015288e`.

**The cause.** Rust's `eprintln!` panics if it cannot write. Only the final line of error avoided it.

**The cost.** None.

**The test** is `a_warning_that_cannot_be_printed_does_not_end_the_command`, which failed without the fix.
