# A wiped validator keeps its checkpoint, and a new one needs one word

A node writes its own checkpoint to `trust/` as well as to `data/`, so a wipe no longer stops it on a chain that is older than the trusting period.
`kestrel join` fetches the genesis and the validators from any node, and checks them against a digest that carries its own date.
With a period of 60 s, a validator that was wiped after two minutes votes again with no help.

## The problem

A real chain has a trusting period of 14 days. A node renewed its checkpoint every minute, but in `data/`. So from the fifteenth day on, a validator
with an empty disk refused to start. No test of a join had shown that, since a test network has no such period by default.

## Where the checkpoint goes

All options were reasoned, and only the last was built.

| Option | |
|---|---|
| Believe f + 1 peers | Retired keys could then make up those peers, which is the attack that the period is against |
| Leave it with the peers, signed by the node's own key | It survives the loss of the whole machine. But every node must store and bound what others send, followers included, and a start needs a round trip before it may trust anything. A node would also need live peers in its settings, since the founders may be gone |
| Overwrite the operator's `checkpoint.json` | A pin also says which history to refuse, so the node must not move it |
| **A folder beside `data/`** | No message and no round trip. A machine that is lost whole needs `join`, which its new home needs anyway |

The copy in `data/` stays, for a home that is read-only but for that folder.

## What the digest is

| Option | |
|---|---|
| The chain id alone | Accepted, but it vouches only for the founders, and expires with the genesis. It does not cover the first protocol, so a lying node can leave a validator unable to connect |
| A hash of the genesis and the set | It has no date. Left in a script, it would make a retired set trusted for ever |
| A block's hash | It has a date, but no node finds a block by its hash, the block may be pruned, and it does not cover the first protocol |
| **The chain id, the date, and a hash over both with the set and the first protocol** | Chosen. Because it begins with the chain id, a second run can check an existing home with no network |
