# A change of the set that was final was reported as failed

If no node confirmed that it had taken the change, `kestrel validator` ended without a look at the blocks. It now looks,
unless every attempt to send the change was refused.

**How it showed.** The first node took the change, and its link went silent. The second said that the number was used,
since that very change was final. The command exited with 1 after 30 s.

**Who found it.** A tester who attacked [the use of several nodes](bug-governing-through-one-node.md), on `e69ea2a`. The
same tester saw that `--no-wait` sent the change to only one node, and it now goes to all.

**The first fix was not enough.** Another tester showed that the command still failed if the node answered again, since
every node then refuses the change for good. It now looks at the blocks after any attempt that did not end in a refusal
of the change itself.

**The cost.** If no node answers at all, the command takes up to 30 s longer to fail.

**The tests** are `a_change_whose_acceptance_was_lost_is_still_seen_to_be_final` and
`a_change_whose_acceptance_was_lost_once_is_still_seen_to_be_final`. Each failed without its fix.
