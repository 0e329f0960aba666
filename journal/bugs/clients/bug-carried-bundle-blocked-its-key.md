# A carried bundle blocked its key on a chain without bundles

**A payment with a reference was made anew on a chain of protocol 2, and saved as open although no node takes it.** It is now refused before it is saved, and can be run again after the switch.

**Who found it.** An independent tester (a model), on `d595354a`.

**How it showed.** A chain was founded anew on a backup from before its switch to protocol 3. After one command was run again, each later payment of that key failed after 30 s, and `cancel` was refused.

**The cause.** Only a payment's first signing asked whether the chain has bundles. Each command first sees the key's open payment through.

**The fix.** The step that allows successors to be saved and sent asks too. A folder that `d595354a` has already blocked stays so until the switch.

**The test** is `a_bundle_waits_for_a_new_chains_switch_and_does_not_hold_up_its_key`.
