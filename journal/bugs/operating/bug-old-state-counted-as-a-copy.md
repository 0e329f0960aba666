# A whole state from long ago counted as a copy

**`validator remove` and `replace` counted every validator that said `complete`, at whatever height.** One that is more than 30
blocks behind no longer counts, and `validator list --ask` calls it `behind`.

**How it showed.** A tester of the operator's tools found it by reading. With one validator at the tip and one 4,900 blocks
behind, the check passed as if two held the state. The one that is behind may lack the blocks to catch up, so the
removal could leave a single copy.

**The cause.** The reports have had a height since nodes began to ask each other before a jump, and the command never read it.

**The cost.** A removal is refused until such a validator has caught up, or `--force` is given.

**The test.** `a_whole_state_from_long_ago_is_not_counted_as_a_copy` in `crates/cli`.
