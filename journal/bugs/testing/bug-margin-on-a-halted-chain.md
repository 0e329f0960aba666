# The checker asked for more signers than were up

- **Decision.** On a halted chain, `true-margin` asks only for the validators that signed its last block and stayed up.
- **Main figure.** With two of four validators down for 20 s, no value of `quorum_margin` could pass.
- **Status.** Fixed in the checker. The node was right.

## How it showed

The audit of `59d6e77` met it while it merged its fixes, in a run whose chain stayed halted.

## The cause

A status must count every validator that voted for each block of the last 18 s, and for the next one. On a halted chain
the only such block is the first after the halt. Its voters include validators that were down at the time of the status,
and those must not be counted.

## The fix

If a validator that is down voted for all those blocks, the chain is halted. The first fix then asked for no signer at
all, so a node could have called every running validator missing.

An independent review tightened that. The status must now count those that voted for the last block before the halt and
for the first one after it, and that have run since the former. A validator that has restarted meanwhile has not signed
in its new life, so it may be counted or not.

## The cost

None.

## The test

`test_a_margin_on_a_halted_chain_is_not_held_to_the_block_after_the_halt` passes the true margin of -1, and fails both 0
and -2.
