# A drip of state ended a roll, and the next came late

**Beside a complete liar that dripped its state, nodes rolled a part of their backups and then waited for minutes.** A roll now gives way only to a faster fill.

**How it showed.** An independent tester (a model) saw nodes sit at 42% for 200 s. We repeated it with 900,000 accounts, 200 transfers a second and two networks on one core. A roll ended after 87 s at 40%, and the node gained one point in the next 70 s.

**Cause.** A roll ended once anything else had added a 6,000th of the keys a second, however fast the roll was. The drip and the blocks' own paths were enough. They also kept the share moving, so the rest before the next roll could be ten times as long as the roll.

**Fix.** The fill must also gain more than the roll has, and a first sweep that only hashes counts half. Only a roll that ran to its end and stored nothing earns the long rest.

| Simulated, 40,000 accounts: transfers a block, and time to read one | Before | The roll's gain counts | And the short rest | And the first sweep |
|---|--:|--:|--:|--:|
| 5, 400 ms | 66 s | 17 s | 17 s | 17 s |
| 5, 700 ms | 196 s | 19 s | 19 s | 19 s |
| 30, 300 ms | 119 s | 31 s | 19 s | 29 s |

**Cost.** The last step was slower in two of 15 simulated cases, probably since a roll now outlasts a jump of an almost empty node. It was faster in two. We kept it because real rolls were still cut short without it. Beside a slow fill, rolls may take half of the time, and not a tenth.

**What it did not gain.** On the starved core, the fixed nodes each rolled without a break. But a development build of them took 343 s, and the old release build beside them 340 s. We did not compare like builds.

**What remains.** With 500,000 accounts and 600 transfers a second, the share grew just fast enough for the fill not to stand still. The nodes held 18% after 390 s, and 15 to 28% with the first two steps. They were voting meanwhile.

**Tests.** `a_liar_that_drips_state_ends_no_roll_that_is_faster` fails without the fix. `a_roll_that_has_left_holes_beside_a_drip_is_soon_tried_again` passes with the long rest too, so no test guards the short one.
