# Tests that nobody had seen fail

**The three tests that `4290305c` added or changed all fail without their fixes.** One of its fixes had no test, and now has one.

They had been run only with their fixes. We took each fix out of a later commit.

| Taken out | Test | It failed with |
|---|---|---|
| A copied snapshot keeps its permissions | `a_snapshot_is_copied_where_there_are_no_hard_links` | Unequal permissions |
| A start finishes the renewal of a linked folder | `a_lost_folder_behind_a_link_ends_no_start_after_a_crash` | "the damage ended the start" |
| An error that passes costs no votes | `a_refused_open_is_not_taken_for_damage` | A mark of damage |
| A node with no piece frees its full disk | `a_node_without_a_state_frees_its_full_disk_if_enough_validators_are_complete`, which is new | The old blocks stayed |

That commit's start without the right to renew a folder had been undone by then.
