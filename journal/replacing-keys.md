# Replacing governors and validators' keys

**Decision.** Each is one numbered change (`cbc83d3`). New governors take over from the very next change, and a validator's new key takes the place of its old one in a single step. A chain that uses neither keeps every byte of its headers and sets.

## Governors

The governors were fixed in genesis, so a chain could only lose them. They are now part of the validator set, and so reach a joiner with the handovers and a client with its checkpoint. The options, all reasoned:

| New governors take over | |
|---|---|
| At the next epoch, as validators do | Keys are replaced because they may have leaked. A thief would have up to a minute in which to replace the governors again, and the later change would win |
| **With the next change** | A leader must know who signs a change before it can take one from a peer. So a node holds back any change behind new governors until they are final, which takes about a second |

The digest that [an approval binds to](approvals.md) now covers the governors and the scheduled switch too. An approval that was meant to follow one replacement does not apply after another.

An approval names its governor by a place in the list. A governor who signs with no network has only the genesis file, and so would not know that place. Requiring a checkpoint fails silently when it is an old one. So the
file that goes round lists the governors in office. That needs no trust: a false list makes the change invalid, and nothing else.

Nothing checks that the new governors hold their keys. Their addresses have checksums, and the runbook has each of them confirm theirs.

## A validator's key

| Option | |
|---|---|
| Add a second node with the new key, and remove the first | It needs no code and has no downtime, and it still works. But at 1.5 billion accounts a second node needs a second machine |
| An addition and a removal, sent together | They can fall into different epochs. A set of four then has five members for a minute, of which one cannot run, so any failure halts the chain |
| **One change that does both** | The set never has another size, and the node keeps its disk. It is down from the end of the epoch until its restart |

Nothing in the data folder belongs to a key but the journal of votes, and that is kept by epoch. The new key begins in an epoch in which the old one never signed, so nothing has to be reset.
