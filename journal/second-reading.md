# A second reading of the relays, the early review and the store's deltas

Someone who wrote none of [collectors and relays](collectors.md), [witnesses by name](witness-by-name.md), the store's
deltas or the [rations](bounds.md) read them as f faulty validators, a stranger and a bad disk. Each finding has a test
that failed before its fix. The rest is reasoning, and no model was checked.

## What did not hold

1. **One validator could halt the chain.** A relay remembers the last four rounds for which it passed a piece on, and
   refuses older ones. A piece that came early was passed on when the review found it, by commitment alone. So a validator
   put each proposal's commitment on a piece for one of its own turns, far ahead. After four blocks every honest piece
   was "old", until an end of the epoch that would never come. A review now takes only pieces of its own round
   (`blocks/relay_tests.rs`, as for the next two).
2. **The leader of a nearby view could silence honest relays.** They pass on its piece unchecked. If that bore the honest
   proposal's commitment it counted as the one piece that is heard from each peer. The same fix.
3. **Four faulty leaders in a row** could fill those four places before the honest one ahead of them. There are now nine.
4. **A leader could have everyone execute a chain of its invention.** A review opens on the leader's vote, which skipped the
   check that the block names the parent that consensus chose. No vote followed, but the made-up ancestors were fetched
   and executed, and the schedule took the block's height for the newest: by reading, that ends pacing and shrinks blocks
   to 250 transfers for the rest of the epoch. The review still opens then, and asks for pieces and the witness, but executes
   only once a quorum is known to stand behind the block or its parent (`nothing_is_executed_on_a_parent_...`).
