# The hint of `receipt --renew` emptied the receipt

**On a terminal, `kestrel receipt` now suggests a file name that does not exist.**

**How it showed.** An independent tester (a model) ran `receipt --renew FILE`, was told to "add `> FILE`", and did. The shell emptied the receipt before the command read it.

**Cause.** The help and the hint used one placeholder for two files, and the manual said that the flag "writes the receipt anew", as if in place.

**Fix.** The hint names `new-1.receipt`, or the next number that is free. The help and the manual say that the new receipt goes to standard output.

Renewing in place was the other option. It would destroy something too: after a change of the validators, only the old receipt verifies against the genesis alone.

Test: the refounding in `cli/tests/cli/bank/proving.rs` runs the command on a terminal.
