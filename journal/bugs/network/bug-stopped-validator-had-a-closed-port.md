# A stopped validator was said to have a closed port

`validator list` printed `STATE PORT CLOSED` for a validator that had been stopped, and so sent its operator to a firewall. It failed one run of CI.

**The cause.** `state_port_closed` means that calls fail although the validator is connected. The node set it from the failed calls alone, also when it saw no link.

**The fix.** The status sets it only while the validator is connected.

**The test** is `only_a_validator_that_is_connected_is_said_to_have_a_closed_port`.
