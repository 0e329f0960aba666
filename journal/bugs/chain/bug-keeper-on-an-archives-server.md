# A keeper on an archive's server counted as a second place

**With a keeper and a bucket on one machine, every validator was ready while old blocks were on that machine alone.** A keeper now has a server, as an archive has.

**How it showed.** An independent tester (a model) replaced four disks, each after a 200 of `/health/ready`, and then stopped that machine. The blocks were nowhere, in 2 runs of 2.

**Cause.** Archives were [told apart by their addresses](bug-one-server-counted-twice.md), and keepers only by their keys.

**A first fix** had each archive list the keepers on its server at every look. But a keeper that had first answered since the last look was on no list, and so counted. So did two keepers on one server (both *reasoned*).

**Fix.** A keeper's name is resolved whenever it is asked, and it counts only beside a place that is known to be on another server. Where `safe-to-wipe` counts keepers by their own readings, only the first of each server counts.

**Cost.** A resolver that hangs holds up each question to a keeper for as long as a silent keeper would.

**Tests.** `a_keeper_at_the_address_of_a_server_is_no_second_place`, `a_keeper_is_a_second_place_only_if_it_is_known_to_be_on_another_server` and `one_keeper_stands_for_each_server`.
