# Upgrading a chain without halting it

**Decision.** A release speaks the protocol of the one before it, and uses a new one only from an epoch that the governors approve. No block can hold
that switch without the signatures of a quorum of validators whose builds speak it. Seven validators and a follower were upgraded one at a time at 3,000 transfers a second, one was
rolled back, and the chain switched over. It made 0.998 to 1.007 blocks a second, and the longest gap between two blocks was 1.23 s.

## The problem

Four validators were moved from `v0.1.0` to `487d791` one at a time. The chain halted at two and two, and no log said why. Both builds called themselves 0.1.0, and
both sent the version `1` with every request, because nothing had forced anybody to raise it.

That is three faults: a change of bytes went unnoticed, builds could not tell that they differed, and there was no way to make an incompatible change on purpose. [The pins](../tests/pins/README.md) answer the first.

## Who decides that enough validators are ready

Only the last option was built (`cbc83d3`, `42e196f`). The others were reasoned.

| Option | Why not |
|---|---|
| The command asks the validators, and refuses | A file with the governors' approvals can be posted to any node without the command. Nothing on the chain shows that anyone was asked |
| Each leader marks its blocks with its newest protocol, and the switch follows a count | It changes every header, and with that every client. With 300 validators a full count takes five minutes, and a joiner would need the history to check it |
| A validator does not vote for a switch that it cannot follow | A quorum of votes would then prove readiness at no cost. But a validator must be able to follow a block that a quorum has notarized, so a verdict would depend on the build. And a ready leader would lose its block each time that it tried |
| **The change carries an aggregate signature of a quorum** | It is a rule of validity like any other, which old builds and the independent checker apply alike. It takes 57 bytes with 4 validators and 94 with 300, and one pairing in the one block that brings it |

Validators sign the very change, with its number and its epoch, so yesterday's word cannot be used for another switch. They can still roll back after signing. That is why a
switch can be moved or called off until its epoch, and why a node that is too old warns and raises an alert for as long as a switch is scheduled.

The rule asks for a quorum and no more. Asking for everyone would give each validator a veto. The command names those that would be left behind, and says what margin remains.

## Where the schedule lives

The first plan was to let a switch take effect at the next epoch, as other changes do. That gives followers and clients one minute of notice. To name a later epoch, the switch could wait in a mempool
until its time. But changes are numbered, so it would block every other change meanwhile.

So the schedule is part of the validator set, beside the governors: see [the protocol](../docs/protocol.md#amendments). A joiner learns it from the handovers that it fetches anyway, and a checkpoint holds it. Both parts
take no bytes until they are first changed. Every digest of an existing chain therefore stayed as it was, and `docs/ledger-vectors.json` only gained lines.

## The handshake

Every request on the state port already had a header for the version. It now has the release, the oldest and newest protocol, and the protocol that the sender knows to be in force. Two nodes work together if both speak
the newer of their two protocols in force. So a blank node of the new release, which begins at protocol 1, is let in to learn of the switch, and one of the old release is not.
A refusal carries the same header, so both sides can log the same facts. That adds no round trip, and between equal builds it is one comparison of strings.

A stranger can send any header. So a node never stops on a peer's word, and logs each build once in ten minutes, 32 builds at most. It stops only when a certificate shows that a protocol is in force which it does not speak.

The mesh has no such header. Its peers are members of an epoch, and a build that cannot speak that epoch's protocol neither proposes nor judges a block in it.

## A next protocol that is real

A rehearsal in which the second build only says "2" would pass whatever was wrong. So the feature `next-protocol` changes the record of a final block, which is both a message and the archive's format. Amounts and nonces become varints,
and the default build cannot decode one. Designing it exposed two mistakes:

- The first plan kept a record in whichever encoding it arrived in. An upgraded liar could then have sent the new encoding before the switch. The receiver would have stored it, which prevents a rollback, and passed it to old nodes, which would take it for a liar.
  A record is now always kept in the protocol of its own epoch.
- An old build that opens an archive skips what it cannot decode, as it does with damage. After a rollback that came too late, it would have taken itself for a node with few blocks. An empty file, synced before the first
  new record, now makes it refuse.

Cargo's tests have one binary. With that feature, an environment variable makes it play the older release, decoder included. `scenarios/upgrade.toml` uses two real builds.

## Figures

`kestrel-lab run scenarios/upgrade.toml`, one run at about `cee79a1`. It had 1 million accounts, emulated round trips of 50 to 150 ms, and a shared machine at a load of 70 on 32 cores.

| Window | Blocks a second | Longest gap | Finality, p50 and p99 |
|---|---|---|---|
| Ten restarts, 33 s | 1.007 | 1.23 s | 797 and 1,515 ms |
| New governors and the switch, 45 s | 1.001 | 1.08 s | 770 and 1,359 ms |
| A restart and a blank follower afterwards, 34 s | 0.998 | 1.10 s | 821 and 1,402 ms |

Each restarted validator voted again within 2.1 s. The independent checker found every promise kept in that record.

A real build of 0.1.0 and this one were also swapped on four validators. The chain still halts part of the way, since the old build cannot be taught, but each side now logs why, and it went on by itself with the third.

## Not done

A chain always begins at protocol 1. A release that drops that protocol will need a way for genesis to name another.
