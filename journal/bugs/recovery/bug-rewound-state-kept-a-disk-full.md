# A rewound state kept a disk full

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

Replaced by [one-way-to-recover](../../recovery/one-way-to-recover.md).

A node now deletes `rewound-HEIGHT` without first reading its own state, if the disk is [all but full](bug-kept-state-deleted-on-a-low-disk.md), its own
state is whole at that height or above, and f + 1 other validators are complete.

**How it showed.** A complete validator had 12 MB in `rewound-2`, 150 KB free and three complete peers. Every start ended with a full disk, in three of
three runs. Nothing was lost.

**Who found it.** A tester, who had put that folder there by hand.

**The cause.** The code that makes room left these folders out. They went only [after a read of the whole state](bug-rewound-state-passed-for-whole.md),
which begins anew at each start, and the disk did not last that long.

**The fix** is `rewound_up_to` in `node/src/state/aside.rs`. The store must have synced a complete state at that height or above, and suspect no damage.
So the first start after a rewind deletes none, nor does a start that finds a kept state of another kind.

**The cost.** At a start, only the log says that the state is whole. If it has rot that no read has met, and the complete peers all have unread rot in the same
accounts, the last copy of those can go.

**The tests** are `a_rewound_state_that_has_filled_the_disk_is_given_up_if_the_node_and_its_peers_are_complete` in `crates/cli` and
`a_rewound_state_is_given_up_only_beside_a_whole_one_that_is_as_far` in `aside.rs`.

## What remains

A node that is not whole keeps its rewound states, and stops on a full disk until an operator makes room. It could delete them on the word of its peers alone, but
a peer says that it is complete [before it has read its state](bug-rewound-state-passed-for-whole.md), and a rewound state can have the only copy of an account.
A node that stops loses nothing, so we have left it so. The expected failure is `a_node_that_is_not_whole_gets_back_the_room_of_a_rewound_state` in `aside.rs`.
