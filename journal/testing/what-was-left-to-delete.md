# What was left to delete, and what the ambiguous words now mean

A search of the chain, the command, the client, the ledger and the repair for code to delete saved only 25 lines, so the size of the code is now set by its features.

## The problem

The redesigns were to leave fewer shipped lines than the 71,746 of `385e602`, counting comments and blank lines, and leaving out tests,
the lab, the filler and whatever only a test feature compiles. At `ccc1104d` there were 71,830. That figure also leaves out two things that
`385e602` did not have and that no release contains: `crates/sim`, and the feature `hollow`. With those two it was 76,712.

## What each search found

| Search | Found | Done |
|---|---|---|
| Public items with no shipped caller. Each was marked `#[deprecated]` in a copy, so that the compiler listed every use | Three in these crates, beside the client library's own API | Deleted |
| The same by counting names in the text | Missed every item with a common name, such as `signers` | |
| Code for builds before `385e602` | Defaults for fields of the status and the census that `385e602` always sends | Deleted. The OpenAPI description now marks them as required |
| Five or more repeated lines | The start of the verifying client's six retry loops. The rest was imports and declarations | One function |
| Hand-written `Display` of errors | Two in the command | `thiserror` |

## What stays, and why

- **The notes of `send`, and the settings that mean nothing.** We guessed that they served older builds. But `385e602` writes those files and accepts those settings.
- **An identity file without a checksum.** It is read only to refuse format 1. Otherwise that data would pass for damaged, and be given this build's format.
- **The API's write timeout.** A library would save an estimated 45 lines. It needs the socket split in two, which adds a `shutdown` to every connection that is evicted in a flood.
- **The log's queue.** A library's would not bound it in bytes, nor keep the reason for an exit as the last line.
- **The client's descriptions of the ledger's types.** Deriving them would save an estimated 80 lines, and make the ledger depend on OpenAPI.
- **One record for all marker files.** The markers of `385e602` would need a migration, which is more code than the record would save.

None of the last four was built.

## Words

| Word | Keeps this meaning | The other is now |
|---|---|---|
| Anchor | A file of the store of `385e602` | The chain's *trusted set* |
| Run | A file of cells | A *range* of heights |
| Mend | Fetching only what has changed in an old state | *Closing* a gap, or *rewriting* a file |
| Gap | Blocks that a node lacks | The state's *lag* |
| Rival | A competing transfer or block | A *contested* key |
| Probe | A request that measures a peer | A *check* of the device, and a *lookup* of sampled keys |

Consensus still calls its question about earlier votes a probe, and the sync calls a batch of keys a run. The lab's `probes` and the health probes are names that users' files hold.
