# Flow control for blocks

- **Decision.** Each validator tells the coming leaders how many transfers it can vote on in half a second, and they keep to the least. No validator can push a block below 1.2 times the usual load.
- **Main figure.** Behind a backlog, the slowest validator is asked for about 1.3 times the usual transfers a second. Before, it was asked for up to 4.3 times.
- **Status.** Current. It replaces the rule for growth in [the slow start](slow-start.md). [The rule for a block's size](block-size-rule.md) still caps every block at what the quorum can carry.

Code: `crates/consensus/src/pacing/flow_control.rs` and `voting/windows.rs`.
