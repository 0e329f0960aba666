# A second reading of the relays, the early review and the store's deltas

- **Decision.** A reviewer who had written none of it read the code of [collectors and relays](collectors.md),
  [witnesses by name](../joining/witness-by-name.md), [the first store's deltas](../state/store-cpu.md) and [the rate limits](../network/bounds.md).
  The review assumed f faulty validators, a hostile stranger and a bad disk, and we fixed what it found.
- **Main figure.** It made eight findings. In the worst, one validator could halt the chain.
- **Status.** The fixes to relays are current. Witnesses by name and the first store have since been removed.

Each finding has a test that failed before its fix. The rest is reasoning, and no model was checked. A *relay* passes
one *piece* of a block on to other validators. A *review* is the task in which a validator collects, executes and votes
on one proposal. A *commitment* is the hash that identifies a block's pieces.

## What did not hold

1. **One validator could halt the chain.** A relay remembers the last four rounds for which it passed a piece on, and
   refuses older ones. A piece that came early was passed on when the review found it, and the review looked it up by
   commitment alone. So a faulty validator could put each proposal's commitment on a piece for one of its own turns, far
   in the future. After four blocks every honest piece counted as old until the end of the epoch, which would never
   come. A review now takes only pieces of its own round. The tests of this and the next two findings are in
   `blocks/relay/tests.rs`.
2. **The leader of a nearby view could silence honest relays.** They pass on its piece unchecked. If that piece bore the
   honest proposal's commitment, it counted as the one piece that a validator accepts from each peer. The same fix
   covers this.
3. **Four faulty leaders in a row** could fill a relay's four remembered rounds before the honest leader ahead of them.
   A relay now remembers nine.
4. **A leader could make everyone execute a chain that it had invented.** A review starts on the leader's vote, and that
   path skipped the check that the block names the parent that consensus chose. No vote followed, but the invented
   ancestors were fetched and executed. The schedule also took the block's height for the newest. By our reading, that
   ends the pacing of blocks, and shrinks them to 250 transfers for the rest of the epoch. The review still starts at
   that moment, and asks for the pieces and the state. But it executes only once a quorum is known to have voted for the
   block or its parent (`nothing_is_executed_on_a_parent_...`).
5. **Sparing newly started validators could hand the relaying to faulty ones.** New validators were spared once f + 1
   others were older, and f of those may be faulty. After two thirds of the set had restarted, the faulty ones would
   hold nearly every piece for 150 s. It now takes 2f older validators.
6. **Sixteen validators could keep every joiner from its witness.** A server has 512 places for open requests, and gave
   each caller 32. A request for a block that never comes keeps its place for a second. Once half of the places are
   taken, a caller now gets two (`serve/budget.rs`).
7. **An integer underflow.** `Version::export` computed the slot of a missing subtree that lies where no page starts.
   That was harmless in the release build, but with overflow checks any peer could have crashed a joiner.
8. **Two scenarios had become less strict.** The power cuts of `power-loss.toml` had been given planned times. A cut
   that came before the nodes had recovered then ended the wait for recovery without a failure. Such waits are now
   `required`. And `herd-halted.toml` had been given 90 s more to complete, which we took back.

## What held

- **[The rule against signing twice](double-signing.md).** Every signature still passes the guard. A draft of a block is
  neither stored nor signed. The artificial votes that tell the engine who is alive never leave the process. The engine
  drops those votes of view 0 before it compares sender and signer, even in an epoch's first views.
- **Inconsistent shards.** The library refuses any codeword that is not the canonical one for its payload. The rebuilt
  block's digest, context and counts are compared with the commitment.
- **Witnesses and queries.** A reply by name is checked against the asking node's own root and keys. A batch of queries
  has one height and root, and a proof is handed out only for the keys that it decides.
- **Deltas.** A link to a delta records the age of the delta's base, so pruning cannot remove a base. Compaction and
  repair write pages in full. Bytes that are copied or sent without hashing are hashed by whoever reads them next.
  Hashing sixteen at a time is tested with every length of value.
- **A validator's proof of identity** (its *pass*) is bound to the chain and to the address that was called, so the node
  that receives it can use it nowhere else.

## Still open

- The rule against signing twice counted [the claims of wiped
  validators](blank-disks.md#what-is-still-open-and-could-be-closed). That was [closed
  later](model-check.md#the-case-that-was-left-open).
- Validators' queries shared a server's places with strangers, who could take them all from about 17 addresses.
  Witnesses had places of their own. [Strangers now have their own budgets](../network/paying-for-work.md).
- Whoever can read the traffic can copy a pass. For an hour, they can also replay the first message of a validator's
  handshake, and so have a pending connection treated as a validator's.
