# Telling a newcomer from a wiped validator

- **Decision.** A validator that knows that it has lost no vote is not blank. So the exceptions for a set that has made no block are gone, and every set needs f + 1 members that remember.
- **Main figure.** Three newcomers of four that made blocks and were wiped began again from the handover, which forked the chain. They now wait. Three known issues end with it.
- **Status.** Current.

Code: `crates/chain/src/blank.rs`, and `Fence::catch_up` in `crates/safety`.

## The problem

Two rules need f + 1 validators that are not [blank](blank-disks.md): the tally, which says where the chain ends, and [the fence](double-signing.md), which says what may be signed.
A validator that has never run has an empty disk too, and four founders may admit 32 at once. So both rules made an exception for a set without a block, and each exception
then grew its own: a [count of blank old members](../bugs/consensus/bug-wiped-set-began-again.md), [another for a set that shrinks](../bugs/consensus/bug-shrunk-set-began-again.md), and
[one for damaged votes](../bugs/consensus/bug-damaged-votes-in-a-new-set.md). Two bugs remained, and we had shown that no rule could fix them, since both kinds of validator had the same disk and sent the same messages:

- Newcomers that had made blocks and were wiped began again.
- Newcomers and one member with damaged votes waited for each other.

The cure is to give them different disks.

## The rule

`testnet` leaves the mark `data/chain/newcomer`. So does `init` if it makes the key, or loads the accounts of genesis. A wipe removes it.

| | Is not blank for the tally | Is not blank for the fence |
|---|---|---|
| A marked home | until it sees a block of its own set, and again after its first poll | if it catches up before its set has made a block |
| A follower that was current before it was added | as before | the same |
| An empty or restored disk whose key is in office | after its first poll, which leaves the mark `wiped` | after its first vote |

No message changes, and clients, which never knew the exception, now count as nodes do.

## Options

| Option | Why not |
|---|---|
| `init` always marks | `init --key` is how a lost machine is replaced, and a pod runs it on every empty volume. Those are the wiped validators |
| A third kind of attestation, "blank but new", with the exceptions kept | It changes what clients verify, and keeps three rules that the mark makes needless |
| The mark holds until the first vote | An operator may back up the whole new home to save its key. Three such copies would vouch for whatever old block a follower gave them |
| Change only the tally | The model check forks that: one signer of a new set's first block never saw it final, one member slept, and two wiped ones outvote the signer |

The last is `wiped_validators_that_passed_for_newcomers_skipped_the_first_block_of_a_new_set`, which finds no fork under the new rule.
It did find one in our first version. A newcomer voted in its set's first view and was wiped, while the old set had yet to learn that its last block was final. Their provisional attestations let it catch up
in the old set, where it was no member, and so pass for new. Only members now catch up on provisional attestations.

The fence no longer asks which set a node caught up in. That also removes the cause of [the fork through two former sets](model-check.md#what-it-does-not-show), as [a model with a third set](terms.md#a-third-set) has since shown.

## The cost

- Founders that bring a key and load no accounts cannot show that they are new. A chain with fewer than f + 1 others no longer starts, where it used to wait for every founder. The runbook has always had every founder load them.
- The same holds for a set of which over two thirds bring their keys and first start after the handover. `validator add` refuses such a change unless it is forced.
- In return, a test network with one full node starts with a quorum, and not only once all are up.

f + 1 copies of new homes, put back after their set has made blocks and cut off from everyone who has one, still begin again.

## A rule that went with it

A start used to [delete the note that a founder has no block yet](../bugs/consensus/bug-stale-no-block-yet.md) unless the state bore it out, because builds before `385e602` left that note behind.
Those builds are no longer supported. Without the rule, a founder whose archive has never worked no longer comes back blank.
