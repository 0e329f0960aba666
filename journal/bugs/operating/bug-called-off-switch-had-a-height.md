# Calling off a switch printed a false height

**`kestrel validator switch` said "in effect from epoch 5000" of a change that called a switch off.** It now says that the switch
is called off.

**How it showed.** A tester of the clients called off a switch that was set for epoch 1000. The message read as if that switch
would still come first.

**The cause.** The command printed the epoch in the change, which the ledger ignores for the protocol in force. It now takes
that protocol from the verified set that signed the block. This costs nothing.

**The test** is `a_chain_is_upgraded_and_switched_as_the_runbook_says` in `crates/cli`, which now checks the message.
