# Anyone could sign for the address of all zeros

**One fixed signature holds for each of 14 addresses, so a stranger could spend from them, or govern as one.** No such key
can now be a governor or a mesh key, and the command and both clients refuse to pay one. Money that reaches one anyway
can still be taken.

**How it showed.** In the audit of `59d6e77`, money that was "burned" at the address of all zeros was taken with no key.
Governors who gave up their power by naming that address let a stranger add a validator.

**The cause.** Signatures are checked as in ZIP 215, so that a batch and a single check always agree. That rule accepts
[keys of small order](../../../docs/protocol.md#keys-of-small-order), and nothing else refused them.

**The fix.** The ledger refuses such a governor or mesh key in a genesis, a change and a checkpoint, and the checker holds
the chain to that. The Rust client's `prepare`, and so `kestrel send`, refuses such a recipient. The TypeScript client
signs no transfer to one. `kestrel genesis` refuses an accounts file that gives one money, as founders might do to burn
some of the supply. `kestrel init` still loads such a file, for a chain that has been founded already.

**What stays open, and why it must.** Other clients and checkers are written against an interface, which may be added to
but not changed. It says that any 32 bytes can receive, that verification follows ZIP 215, and that a transfer *is valid if*
its signature holds, its nonce is the sender's, and its amount is from 1 to the sender's balance. Pay 1 to the address of
all zeros, and then send it on with nonce 0 and the fixed signature. By those rules both transfers are valid, and the second
takes the money. A fix must stop one of them:

| Fix | What it breaks |
|---|---|
| Refuse the first transfer, or apply it without crediting the address | Any 32 bytes can receive, and the first payment creates the account |
| Refuse the signature | Verification follows ZIP 215, which accepts these keys on purpose |
| Accept the signature, but let no transfer from such a key apply | The three conditions are all that validity takes. This would be a fourth, and a client sees just what it would if the signature were refused |
| Call it valid, but keep it out of the mempool and of honest leaders' blocks | The promise that a valid transfer is never rejected and becomes final. One faulty leader could still take the money |
| A rule that a genesis may turn on, as it does fees | Nothing, but every chain that keeps to the interface as it stands would still have the bug |

None of the last four would give the payer anything back, since money at such an address would only be frozen and no longer
free to take. No key that is made from a secret has small order, so no owner of an account can be robbed.

**The cost.** This changes a rule of the ledger. A chain that has ever had such a governor cannot be verified by this build.

**The tests.** `small_order::` in `crates/ledger` tries all 14 encodings. Its test `money_at_such_an_address_cannot_be_taken`
is expected to fail. `forgeries::no_command_pays_or_appoints_an_address_for_which_anyone_can_sign` in `crates/cli` and a
test in each client cover the refusals to pay, and `forgeries::no_genesis_is_made_with_money_at_such_an_address` the genesis.

**Later: no vote under protocol 1.** [Protocol 2](../../chain/protocol-2.md) made such transfers invalid, and the mempool refuses them under both. A review of the code noted that
one faulty leader could still spend on a chain that had not switched. Those blocks must stay valid, since old ones have to verify for ever. So a validator now
holds back its vote for a new one, unless a quorum has notarized it. That exception keeps a network going in which a quorum still runs an earlier build.
`a_block_that_spends_from_a_key_of_small_order_gets_no_honest_vote` shows it, with the planted bug `anyones-money-gets-votes`. It costs one more look at each sender of a block, which was not timed.
