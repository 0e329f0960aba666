# Declaring blocks lost gave up their headers too

**With `lost_blocks`, a node was ready without headers that few others had.** A header is now given up only if no validator claims it.

**How it showed.** An independent tester (a model) read it in the new gates' code.

**Cause.** One set of heights was taken from both the wanted blocks and the wanted headers, although headers usually outlive their blocks.

**Fix.** The validators' claims are taken from that set first. The cost: a lying validator can keep a node unready over headers that are truly lost.

**Test.** `the_headers_of_blocks_that_are_declared_lost_are_still_needed_while_a_validator_has_them` fails without it.
