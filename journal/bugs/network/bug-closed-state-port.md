# A validator behind NAT counted in the margin

- **Decision.** Validators call each other's state ports in turn. One that cannot be called adds to neither the margin nor the copies, and warns its operator.
- **Main figure.** With one of four behind a firewall, the margin is now 0. It was 1, and stopping another left a healthy node ready in 0 of 20 looks.
- **Status.** Fixed.

**The cause.** A link of the mesh works whichever side has dialled, so that validator voted. Polls and fills must call its state port. The figures that permit maintenance were measured on the first path alone.

| Option | Outcome |
|---|---|
| Send attestations over the mesh too | Queries would go on, but nobody could fetch that copy of the state. It adds a second path to the one protocol that freshness rests on |
| A validator reports itself as closed if nobody has called it | No calls are added. But two behind one NAT call each other, and an address that leads to another node goes unnoticed |
| Go by the polls that fail | Only about 12 validators poll directly, and they stop at a quorum |
| **Each validator calls four others every 2 s** | Chosen. The call is the one with which followers ask who is signing, so its reply also tells a validator how the others see it |

The reply begins with the node's key, which shows a wrong address. Two failures in a row count, and a port that has failed is tried every time until it answers.

**The cost** is two small calls a second on each validator. With 300 validators, a closed port shows only after up to 150 s, by calculation. The margin can now be negative while blocks are still made, since queries fail first.

**The test** is `a_validator_that_cannot_be_called_is_warned_and_left_out_of_the_margin_and_the_copies`.
