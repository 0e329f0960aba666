# A quorum in every poll

- **Decision.** A node may answer queries only after a quorum of validators has confirmed that no newer block is final.
  That now also holds when it merely renews this confirmation, for which f + 1 validators (just over a third) used to be
  enough. The price is that a chain without a quorum answers only queries with `?stale=true`.
- **Main figure.** One liar among four validators made another answer from an old chain 934 times in a minute. Now that
  never happens, even with two liars of seven.
- **Status.** Current. What remains at the end of this entry [proved worse than we
  thought](../recovery/attacking-upgrades-and-recovery.md#a-set-that-had-ended-stayed-current) when the set changes, and that case
  is fixed.

Code: `crates/safety/src/tally.rs`.

## The defect

A *poll* asks validators to sign a fresh nonce, with a statement that they know of nothing final above some height. We
call that statement a validator's *word*. A poll gives a *lease* of 3.5 s, during which the node is *current* and
answers queries.

Our argument for f + 1 signatures was that one of them is honest. But a node counted its own, so the honest one could be
the victim itself. An audit of `db2b322` cut off one validator of four together with a liar, which went on voting with
the other two. The victim answered as current from up to 60 blocks ago.

The checker and the model check both counted the victim among the validators that can excuse an old answer, so both
passed it. The model also never renewed a lease unless a node had just fetched a block.

## Options

| Signatures for a renewal | One liar of four | Two liars and two honest of seven, cut off together | Evidence |
|---|---|---|---|
| f + 1, the node's own word included (`db2b322`) | Fooled | Fooled | Both ran |
| f + 1 others | Holds | Fooled, since the two victims vouch for each other | Reasoned |
| f + 1 that are current themselves | Fooled | Fooled: leases would renew each other for ever | Reasoned |
| **A quorum** | **Holds** | **Holds** | Both ran |

With any number below a quorum, a group of that size can be cut off while the rest go on with the liars' votes. Always
requiring a quorum also removed code: the different kinds of poll, the flag by which a caller asked for a quorum, and
the choice of which members to ask first.

## The price

[An earlier entry](attacking-freshness.md) rejected this rule for the first two reasons below. Both are real, and
neither is worth a broken promise.

- **Twice as many signatures.** They are now checked as one batch, by the library that checks transfers. With 100
  validators and 150 followers, a node spends 6.0 ms of CPU a second on polls and empty blocks. An [earlier
  run](current-without-a-clock.md#measured) of the same measurement gave 5.0 ms. The new figure includes [the new
  schedule](polls-without-seats.md).
- **A halted chain answers nothing**, from 3.5 s after it has lost its quorum. A node cannot tell that from being cut
  off. A chain that has a quorum up but makes no blocks still answers.
- **With f validators down, every live one must answer.** Blocks need the same. A poll does not wait for a lost reply,
  because a new poll begins every 500 ms while the lease is short. In `polls-hung`, exactly a quorum was alive. One of
  them was killed, wiped and started again, and no query was refused. A wiped validator's word counts towards the quorum
  as soon as its port is open. A validator that stays away for over about 2 s does end every lease, until it is back.
- **Slow validators could delay a poll.** In the simulation, with every round trip ten times as long (up to 1.5 s), no
  query was refused. That case had no validator down.

## Checked

| | `db2b322` | Now |
|---|---|---|
| `scenarios/faults/one-liar-stale.toml`: answers from a height overtaken 5.5 s before, by the corrected checker | 934 | 0. The victim refused instead |
| The test `liars_do_not_keep_current_as_many_validators_that_are_cut_off_with_them`, with 4 and with 7 | Fails for both | Passes |
| The model, which now lets any node renew. Its promise: no node is current behind a block that over f honest members hold | Broken, by the old rule kept as one line of the test | Holds |

**What remains.** A block whose certificate has reached at most f honest validators could still be missed by a quorum.
That has [since been fixed](../bugs/chain/bug-hidden-finality.md).
