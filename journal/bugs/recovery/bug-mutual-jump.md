# Validators jumped on each other's word

> **Replaced.** The design that this entry describes is gone, or most of it. See [One way to recover](../../recovery/one-way-to-recover.md).

A validator now counts another as a reason to jump only if that one is above its own height. Before, one liar could make
all complete validators count each other, and give up the state together. Such a jump can now [be
undone](bug-jump-could-not-be-undone.md) as well.

## How it showed

In the audit, a liar hid from three honest validators that two blocks were final. After a restart it showed them the
second, and withheld the first and all state. All three jumped, none became complete again, and payments stopped. That
took a slow opening of consensus, which has the voters' own copies. Under another load it showed in none of five runs.

## The cause

A complete validator jumped if f + 1 others said that they were complete within two blocks of the tip. With a gap of
exactly two blocks, that was true of validators that were as stuck as the one that asked.

## The fix

The others must also be above the asker's head (`further_on` in `node/state/jump.rs`). A validator whose replay has
failed also needs a peer that serves the tip.

## What it costs

No message and no file changes.

## The tests

`mutual-jump` and `teased-jump` now force the race. The hidden blocks are the last two of an epoch, so the liar cannot
get further ahead. Until the faults end, consensus cannot open its files, and the voted blocks cannot be read. In
`teased-jump` the liar also serves one path, so that only this rule prevents the jump.
`validators_at_one_height_are_no_reason_for_each_other_to_jump` tests the rule alone.
