# One lost cell kept all other accounts from being rebuilt

**If every state was lost and the only backup lacked a few accounts, a roll stored nothing at all.** It now rebuilds the rest, unless a later block has touched the lost keys.

**How it showed.** A review of the code suspected it. In the simulator, 0 of 1,979 sound accounts came back.

**Cause.** A store takes only what hashes to a node that it knows, and it knew only the root. One gap gave up its whole chunk, and so the top of its hole.

**Fix.** A chunk with up to 64 gaps is divided around them. The pieces show each gap's old hash, which stands in for it if no block since has touched its keys. The root still checks the result.

**Cost.** A roll may now read blocks for a hole that it then gives up. `db restore` still refuses such a backup, so name it under `backups`.

**What stays open.** If a block has touched the lost keys, their present hash is unknown. Every other account's path to the root passes that hash, so none can be verified or proven. Nothing is deleted.

We looked for a way again, and found that there is none. The new hash of the lost keys depends on their old balances, of which only a hash is left. The headers have only roots. So finding it means finding a preimage.

| Idea | Why it fails |
|---|---|
| Store the rolled accounts without the root's check | They would be right, but no client could verify one, and no validator could compute the next root |
| Roll only to the height before that block | The backup already holds that state. To go on from there takes back final blocks |
| Rebuild the lost accounts from all blocks | That needs their state in genesis. With the accounts file of genesis as a piece, a roll does it already |
| Guess the lost accounts | Those that no block names are 256 unknown bits each |

**Tests.** `a_cell_that_is_lost_everywhere_keeps_no_other_from_being_rebuilt` fails without the fix. `a_lost_cell_that_has_changed_since_keeps_no_other_from_being_rebuilt` is an expected failure.
