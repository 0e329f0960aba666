# Upgrading a chain without halting it

- **Decision.** Each release also speaks the protocol of the one before. It uses a new protocol only from an epoch that
  the governors approve. A block may hold that switch only with the signatures of a quorum of validators whose builds
  speak the new protocol.
- **Main figure.** We upgraded seven validators and a follower one at a time at 3,000 transfers a second, rolled one
  back, and switched over. The chain made 0.998 to 1.007 blocks a second, and the longest gap between blocks was 1.23 s.
- **Status.** Current. An upgrade from 0.1.0 still halts the chain part of the way.

## The problem

We moved four validators from `v0.1.0` to `487d791`, one at a time. The chain halted when two ran each build, and no log
said why. Both builds called themselves 0.1.0, and both sent the version `1` with every request, because nothing had
forced anybody to raise it.

That shows three faults. A change in the bytes of messages went unnoticed, builds could not tell that they differed, and
there was no way to make an incompatible change on purpose. [Tests that pin every encoding](../../tests/pins/README.md) fix
the first.

## Who decides that enough validators are ready

Only the last option was built (`cbc83d3`, `42e196f`). The others were reasoned.

| Option | Why not |
|---|---|
| The command asks the validators, and refuses | A file with the governors' approvals can be posted to any node without the command. Nothing on the chain shows that anyone was asked |
| Each leader marks its blocks with its newest protocol, and the switch follows a count | It changes every header, and with that every client. With 300 validators a full count takes five minutes, and a joiner would need the history to check it |
| A validator does not vote for a switch that it cannot follow | A quorum of votes would then prove readiness at no cost. But a validator must be able to follow a block that a quorum has notarized, so a verdict would depend on the build. And a ready leader would lose its block each time that it tried |
| **The change carries an aggregate signature of a quorum** | It is a rule of validity like any other, which old builds and the independent checker apply alike. It takes 57 bytes with 4 validators and 94 with 300, and one pairing in the one block that brings it |

Validators sign the change itself, with its number and its epoch, so an old signature cannot be used for another switch.
They can still roll back after signing. For that reason a switch can be moved or cancelled until its epoch begins. A
node whose build is too old also warns, and raises an alert, for as long as a switch is scheduled.

The rule requires a quorum and no more. Requiring everyone would give each validator a veto. The command names the
validators that would be left behind, and says how many more could then fail.

## Where the schedule lives

Our first plan was to let a switch take effect at the next epoch, as other changes do. That gives followers and clients
only one minute of notice. To take effect later, the switch could wait in a mempool until its time. But changes are
numbered, so it would block every other change meanwhile.

So the scheduled switch is [part of the validator set](../../docs/protocol.md#amendments), as the list of governors is. A
joiner learns it from the changes of the set that it fetches anyway, and a checkpoint holds it. Both parts take no bytes
until they are first changed. Every digest of an existing chain therefore stayed as it was, and
`docs/ledger-vectors.json` only gained lines.

## The handshake

Every request on the state port already had a header for the version. It now has the release, the oldest and newest
protocol that the build speaks, and the protocol that the sender knows to be in force. Two nodes work together if both
speak the newer of their two protocols in force. So an empty node of the new release, which begins at protocol 1, is
admitted and can learn of the switch. A node of the old release is not admitted. A refusal carries the same header, so
both sides can log the same facts. This adds no round trip, and between equal builds it is one comparison of strings.

A stranger can send any header. So a node never stops because of what a peer says. It logs each other build once in ten
minutes, for at most 32 builds. It stops only when a certificate shows that a protocol is in force which it does not
speak.

The connections between validators have no such header. Their peers are members of an epoch, and a build that cannot
speak that epoch's protocol neither proposes nor judges a block in it.

## A next protocol that is real

A rehearsal in which the second build only calls itself "2" would pass whatever was wrong. So the build feature
`next-protocol` really changes the encoding of a final block, which is both a message and the archive's format. Amounts
and nonces become variable-length integers, and the default build cannot decode such a block. Designing this exposed two
mistakes:

- The first plan kept a block in whichever encoding it arrived in. An upgraded liar could then have sent the new
  encoding before the switch. The receiver would have stored it, which prevents a rollback. It would also have passed it
  to old nodes, which would take the receiver for a liar. A block is now always kept in the protocol of its own epoch.
- An old build that opens an archive skips what it cannot decode, as if it were damage. After a rollback that came too
  late, it would have behaved like a node with few blocks. An empty marker file, synced before the first block in the
  new encoding, now makes it refuse to start.

Cargo's tests have only one binary. With that feature, an environment variable makes it act as the older release,
including its decoder. `scenarios/upgrade.toml` uses two real builds.

## Figures

`kestrel-lab run scenarios/upgrade.toml`, one run at about `cee79a1`. It had 1 million accounts, emulated round trips of
50 to 150 ms, and a shared machine at a load average of 70 on 32 cores.

| Window | Blocks a second | Longest gap | Finality, p50 and p99 |
|---|---|---|---|
| Ten restarts, 33 s | 1.007 | 1.23 s | 797 and 1,515 ms |
| New governors and the switch, 45 s | 1.001 | 1.08 s | 770 and 1,359 ms |
| A restart and a blank follower afterwards, 34 s | 0.998 | 1.10 s | 821 and 1,402 ms |

Each restarted validator voted again within 2.1 s. The independent checker found every promise kept in that record.

We also replaced a real build of 0.1.0 with this one on four validators. The chain still halts part of the way, since
the old build cannot be changed. But each side now logs why, and the chain went on by itself once the third validator
was upgraded.

## Not done

A chain always begins at protocol 1. A release that drops that protocol will need a way for genesis to name another.
