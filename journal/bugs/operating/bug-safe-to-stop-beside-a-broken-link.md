# `safe-to-stop` passed beside a broken link

**With two of four validators unable to reach each other, the gate let a third stop, and the chain halted.** It now leaves out one end of each such link.

**How it showed.** An independent tester (a model) cut that one link while trying the new gates. `441817a2` does the same.

**Cause.** A validator's margin went by its own links and by certificates. But each signer needs links of its own to keep signing.

**Fix.** Validators' reports now say whom each really has a link to. The node leaves out the validator with the most broken links until none is left, and the gate needs a margin beyond those.
`quorum_margin` itself is unchanged, since P21 has it count every validator that signs. In a set of over 16 a node has only some of the reports. `kestrel validator remove` [followed later](bug-removal-beside-a-broken-link.md).

**Test.** `a_broken_link_between_two_others_costs_one_of_them_and_a_liar_only_itself`, and a line of `wiping_needs_more_than_stopping`.
