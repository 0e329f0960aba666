# One place decides what `send` says, and a payment is named before it is sent

> **Replaced.** The key's record gave way to [a folder of named payments](every-payment-has-a-name.md).

**A failed `kestrel send` now words its outcome once, from what is saved. No payment leaves the machine before its caller has a name for it.**
Two callers on one key, each killed at every step, then end with exactly their two payments. On `b7f81d16` the second pair of steps paid three.

**The problem.** An independent tester (a model) found three bugs with one root: [a double payment](../bugs/clients/bug-paid-twice-beside-a-waiting-command.md),
[another's receipt](../bugs/clients/bug-advice-named-the-earlier-payment.md) and [a paid payroll that was called unsent](../bugs/clients/bug-paid-payroll-said-nothing-was-sent.md).
Each step that could fail added words of its own, and the record knew one payment and told whoever came next.

**The words.** The steps now return only causes. `send/verdict.rs` puts one of these before the cause: was paid, not paid, may or may not be paid, or nothing
(new) was sent. It reads the file of `--once` at the end if the command never got so far.

**The record.** It keeps up to 256 earlier payments that no command has reported as paid, so `--resume` still works after other commands.

| Option for a killed command | Why not, or why |
|---|---|
| Tell the next command, as before | That may be another caller's |
| Keep the news until an equal command hears it | Two callers can make equal payments. It is kept only for a command that is run again against the manual, and for records of earlier releases |
| Print, and only then record | After a kill between the two, `--resume` knows nothing of the printed id |
| **Record as unsent, print, record as sendable** | Whoever saw nothing pays anew, and whoever saw the name asks the record |

**The ticket.** An unsent payment's nonce goes to the next command, and an equal payment then has the same id. So `send` also prints the hash of the
whole transfer, with its signature. `--resume` takes either. Given an id that two payments share, it reports the paid one once.

**The cost.** A plain payment writes the record three times and not twice, and prints one more line. The record can grow by 256 entries of about
600 bytes. An earlier build ignores those entries, and refuses a record whose only payment is unsent.

**The tests** are in `killed_payers.rs`. A preloaded library kills the command at its n-th sync, request or printed line. The chain is a mock that makes
a block on demand, since hundreds of pairs of steps would take too long at a block a second.

## What stays open

- **Resuming by id.** The model found that an id could get an equal payment's receipt. [That is fixed](../bugs/clients/bug-one-receipt-for-two-callers.md).
- **A plain command that is run again after it has printed `final at` can pay again.** Whatever it writes last, a kill between that and its exit leaves the files of a success,
  and after a success an equal command must pay. Only a name from the caller tells the two apart, which is `--once`.
  The expected failure is `a_plain_command_that_is_run_again_after_any_kill_pays_once`. It also checks that no kill before that line pays twice.
- **Two copies of a key with two records can both succeed with `--no-wait`.** They share no file and may ask two nodes, so only a block decides between them, and the flag means
  not to wait for one. The expected failure is `copies_of_a_key_that_do_not_wait_pay_as_often_as_they_succeed`.
