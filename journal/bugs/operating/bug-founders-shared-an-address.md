# Two founders could share an address

**`kestrel genesis` now refuses two candidates that name the same host and port.** Only one node can listen there, so nobody could have
reached the other.

**How it showed.** It was suspected from the code, and a developer confirmed it on `ae96608`. The command took four candidates with the same two addresses, and gave no warning.

**The cause.** A set checks only that its keys are distinct. A later change asks each member at its address before it is sent, but a genesis has no such step.

**The fix** is in the command, so every existing genesis stays valid. It compares the addresses as text, without regard to case. It cannot tell that two names
lead to one machine.

**The cost.** None.

**The test** is `a_genesis_gives_no_address_out_twice` in `crates/cli`, which failed without the fix.
