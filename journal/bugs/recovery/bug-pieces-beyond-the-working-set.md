# Pieces beyond the working set were not put together

**If the last copies lay on more than eight followers, the state did not come back.** While a loss is reported, a roll now goes through all known addresses, and keeps asking those that have pieces.

**How it showed.** An independent tester (a model) gave each of 12 followers a backup with another twelfth sound, and removed every state. After 240 s all 16 nodes were at 0%, and named different keys as lost. With the same folders on six followers, one was complete in 22 s.

**Cause.** A roll asked only the working set. A hole has one hash, so a roll that lacks a part of it can keep nothing for the next.

**Fix.** Each such survey adds 32 further addresses in turn, and up to 256 that gave a piece when they were last asked. Asking all at once lost on reasoning: anyone can lengthen the list of addresses.

**Cost.** The search begins only after the loss has been reported, so `to_restore` may name keys for a while that are then found. Each liar among those asked can cost a roll 30 s.

**Test.** `pieces_beyond_the_working_set_are_found_and_put_together`.
