# A wiped follower was ready before it had met the other followers

**For about a second after its start, a keeper with no old block passed `/health/ready`.** Not having heard of a block no longer passes.

**How it showed.** Two independent testers (models) put three keepers 25 to 35 ms from the validators (O5, H5). All three were wiped within 4 s, each after a 200, and the old blocks were on no node.

**Cause.** The first survey counted as whole once the validators had answered. Followers are learnt by gossip, two round trips later.

**Fix.** None of its own: under [the rule of positive evidence](../../recovery/positive-evidence.md) no moment exists at which enough peers have been asked. Waiting for discovery to settle was suggested and not built, since no node can tell when that is.
In the tester's case each keeper is now ready after 11.6 s, with all blocks, where it was after 1.1 s with none.

**Test.** `a_keeper_is_not_ready_without_its_blocks_until_it_finds_them_or_they_are_declared_lost` forces the race by keeping the keeper away, and probes from the start. It fails on the earlier build.
