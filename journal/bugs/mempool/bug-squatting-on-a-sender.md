# A stranger could keep a busy sender out of every block

- **Decision.** A leader drops nothing from one peer because of what another sent. And a transfer's turn in a block goes
  only to a transfer that must come before it.
- **Main figure.** A transfer that was sent every second was not final after 60 blocks. It is now final during the
  attack.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, a stranger sent every leader a sender's own old transfers, copied from
blocks. The sender's next transfer was paid only 9 s after the attack ended. The leaders must have forgotten the
sender's nonce, which takes a restart or 200,000 other senders.

**Cause.** A leader keeps 16,384 relayed transfers of one sender, from all peers together. It acknowledged the rest, and
dropped them.

There were two more ways, both shown on the pool alone. A transfer's turn goes to the lowest nonce that its sender has
waiting, in any peer's queue. The audit took that turn with a *rival*, a transfer with the same nonce, that did not
apply. We took it with old transfers, at a leader that had skipped blocks and so knew only an old nonce of the sender.

**Fix.** What does not fit in a sender's places is kept as a copy in its own peer's queue, whose room bounds it. A rival
in another queue does not get a transfer's turn. And a nonce that was noted before blocks were skipped counts as
unknown, so that each transfer keeps its own turn.

**Cost.** A sender may now have more than 16,384 transfers at a leader. The bound on all relayed transfers is unchanged.

**Tests.** `a_stranger_cannot_keep_a_busy_sender_from_paying` in `crates/cli/tests/cli/squat.rs` runs the attack on real
processes. `a_stranger_cannot_keep_a_transfer_out_with_the_old_transfers_of_its_sender` is in
`crates/mempool/tests/network.rs`, and the tests of the other two ways are in `crates/mempool/src/pool/tests/rivals.rs`.
