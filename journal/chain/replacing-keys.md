# Replacing governors and validators' keys

- **Decision.** Replacing the *governors*, who approve changes of the validator set, is one numbered change, and so is
  replacing a validator's key (`cbc83d3`). New governors take over from the very next change. A new key takes the place
  of the old one in a single step.
- **Main figure.** A chain that uses neither keeps every byte of its headers and sets. New governors can act about a
  second after their change is proposed.
- **Status.** Current.

## Governors

The governors were fixed in genesis, so a chain could only ever lose them. They are now part of the validator set. So a
joiner learns them with the changes of the set, and a client with its checkpoint. We reasoned about two options:

| New governors take over | Consequence |
|---|---|
| At the next epoch, as validators do | Keys are replaced because they may have leaked. A thief would have up to a minute in which to replace the governors again, and the later change would win |
| **With the next change** | A leader must know who signs a change before it can take one from a peer. So a node holds back any change behind new governors until they are final, which takes about a second |

The digest that [an approval binds to](approvals.md) now covers the governors and the scheduled switch too. An approval
that was meant to follow one replacement does not apply after another.

An approval names its governor by its position in the list. A governor who signs offline has only the genesis file, and
so would not know that position. Requiring a checkpoint would fail silently if the checkpoint were old. So the file that
is passed around for signing lists the current governors. That needs no trust, because a false list only makes the
change invalid.

Nothing checks that the new governors hold their keys. Their addresses have checksums, and the runbook has each of them
confirm theirs.

## A validator's key

| Option | Consequence |
|---|---|
| Add a second node with the new key, and remove the first | It needs no code and has no downtime, and it still works. But at 1.5 billion accounts a second node needs a second machine |
| An addition and a removal, sent together | They can fall into different epochs. A set of four then has five members for a minute, of which one cannot run, so any failure halts the chain |
| **One change that does both** | The set never has another size, and the node keeps its disk. It is down from the end of the epoch until its restart |

Nothing in the data folder belongs to a key but the journal of votes, and that is kept by epoch. The new key begins in
an epoch in which the old one never signed, so nothing has to be reset.
