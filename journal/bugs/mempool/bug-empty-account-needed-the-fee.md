# Paying an empty account under protocol 1 needed the fee in hand

**A valid payment was parked if its sender did not hold an account fee that it would not be charged, against P23.** Nodes now take it into a block. `send` and the libraries still refuse to sign it.

**Who found it.** [Our own run across the switch](../../runs/attacking-the-last-mechanisms.md#fees-across-the-switch).

**The cause.** The mempool reckoned with the newest protocol's fees under either protocol, so that it never had to know of the switch.

**The fix.** A leader selects by the fees of its block. Parking and adoption go by those of the block after the newest final one. A payment that waits over the switch is parked by its next recheck.
The known issue had named only the leader. But a payment waits up to six blocks for its height, and is rechecked after five, so parking had to change too.

**The cost.** By reading: if an epoch's last block switches the protocol for the very next epoch, a leader that drafts ahead may choose such a payment by the old fees. Its draft then fails, which costs that one turn at most.

**The tests** are `paying_an_empty_account_under_protocol_1_needs_no_fee_in_hand` and `under_protocol_1_a_payment_to_an_empty_account_is_not_parked_for_the_fee`. Each fails without its half of the fix.
`nodes_pay_an_empty_account_without_the_fee_in_hand_until_the_switch_and_then_park_that` runs real nodes. It fails on `4a41373f`, and on a build that spares empty accounts for ever.
It also passed once with two of its four validators on `441817a2`. No test shows the change to adoption.

## What stays open

**The clients.** We let the Rust client charge nothing for an empty account. `send` then made the payment. But after the switch it also signed one that its sender could not pay, where it had refused at once,
and `an_empty_account_costs_the_fee_from_the_switch_on_for_votes_replays_and_restores` failed. Asking which protocol is in force was not built. It would only narrow that, since a switch can come between the signature and the block,
and `cost` is documented as the most that a payment takes. The expected failure is `until_the_switch_send_pays_an_empty_account_without_the_fee_in_hand`.

**The wait for a height** is [what lets lost accounts be rebuilt](../../recovery/deriving-account-fees.md#until-the-switch), so to end it would trade a delay for a loss.
The expected failure is `paying_an_empty_account_under_protocol_1_waits_for_no_height`.
