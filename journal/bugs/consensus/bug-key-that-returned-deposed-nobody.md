# A key that was added again deposed no old home

Two keys left the set, and came back on new machines. The old machines later returned beside a validator that had missed six blocks, and forked the chain.

**Who found it.** An independent tester (a model), in 5 of 5 runs.

**The cause.** The new machines were newcomers, and a newcomer took the first term, which the old machines had too.

**The fix.** The home of a key that is about to be added takes a new term once it has tenure on the mesh, and any other newcomer after the first epoch with its first vote. The old machines have also
[missed a handover](../../consensus/what-a-disk-vouches-for.md), and so are blank even to those who know no term. In the tester's script both now become standbys.

That term must outrank the old ones even if no member remembers them, or whoever came back with one would depose the new home (*reasoned*). So its count of promotions begins at 1,024 times the set's serial number. A promotion starts
from the same floor, and so still outranks a term that nobody has heard of. The bytes are as before.

**The tests** are `the_old_homes_of_keys_that_had_returned_forked_the_chain` in the model, `a_newcomer_outranks_the_home_that_its_key_had_before_it_left`, and its like for the floor in `safety/src/terms.rs`.
