# A second reading of the relays, the early review and the store's deltas

Someone who wrote none of [collectors and relays](collectors.md), [witnesses by name](witness-by-name.md), the store's
deltas or the [rations](bounds.md) read them as f faulty validators, a stranger and a bad disk. Each finding has a test
that failed before its fix. The rest is reasoning, and no model was checked.

## What did not hold

1. **One validator could halt the chain.** A relay remembers the last four rounds for which it passed a piece on, and
   refuses older ones. A piece that came early was passed on when the review found it, by commitment alone. So a validator
   put each proposal's commitment on a piece for one of its own turns, far ahead. After four blocks every honest piece
   was "old", until an end of the epoch that would never come. A review now takes only pieces of its own round
   (`blocks/relay/tests.rs`, as for the next two).
2. **The leader of a nearby view could silence honest relays.** They pass on its piece unchecked. If that bore the honest
   proposal's commitment it counted as the one piece that is heard from each peer. The same fix.
3. **Four faulty leaders in a row** could fill those four places before the honest one ahead of them. There are now nine.
4. **A leader could have everyone execute a chain of its invention.** A review opens on the leader's vote, which skipped the
   check that the block names the parent that consensus chose. No vote followed, but the made-up ancestors were fetched
   and executed, and the schedule took the block's height for the newest: by reading, that ends pacing and shrinks blocks
   to 250 transfers for the rest of the epoch. The review still opens then, and asks for pieces and the witness, but executes
   only once a quorum is known to stand behind the block or its parent (`nothing_is_executed_on_a_parent_...`).
5. **Sparing newcomers could hand the relays to the faulty.** They were spared once f + 1 validators were older, and f of
   those may be faulty. After a restart of two thirds these would hold nearly every piece for 150 s. It now takes 2f.
6. **Sixteen validators could keep every joiner from its witness.** A server has 512 places for open requests and gave
   each caller 32, and a request for a name that never comes keeps its place for a second. Once half are taken a caller
   now gets two (`serve/budget.rs`).
7. `Version::export` took the slot of a hole that lies where no page starts, which underflows. Harmless as released,
   but with overflow checks any peer could have ended a joiner.
8. **Two scenarios had become laxer.** Once the cuts of `power-loss.toml` had planned times, a cut that came before the
   nodes had recovered ended the wait without a failure. Such waits are now `required`. And `herd-halted.toml` had been
   given 90 s more to complete, which it has given back.

## What held

- **The fence.** Every signature still passes the guard, a draft is neither stored nor signed, and signs of life never leave
  the process. The engine drops view 0 before it compares sender and signer, also in an epoch's first views.
- **Inconsistent shards.** The library refuses any codeword that is not the canonical one of its payload, and the rebuilt
  block's digest, context and counts are compared with the commitment.
- **Witnesses and queries.** A reply by name is checked against the asker's own root and keys, a batch holds one height and
  root, and a proof is handed out only for keys that it settles.
- **Deltas.** A link's oldest stamp is its base's, so pruning cannot take a base, and compaction and repair write in full.
  Spliced and exported bytes are hashed by whoever reads them next. Hashing by sixteens is tested at every length of value.
- **Passes** bind the chain and the address that was called, so the node that is shown one can use it nowhere else.

## Still open

- The fence counts [blank claims](blank-disks.md#what-is-still-open-and-could-be-closed).
- Validators' cold queries share a server's places with strangers, who can still take them all from about 17 addresses.
  Witnesses have places of their own.
- Whoever can read the traffic can copy a pass, or replay a handshake's first message for an hour to count as vouched for.
