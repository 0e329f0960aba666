# Successors that are derived from the lost payment

When a payment of `--once` loses its nonce, its successor is signed with the next nonce and a signature derived from the lost one, so copies of the file pay once wherever they run.

**The problem.** A successor had a random signature and the sender's next free nonce. Only the key's record knew of it, so a copy of the file with another record signed a
second one. [The earlier entry](../bugs/clients/bug-paid-twice-through-a-link.md) held that the chain cannot tell a successor from an equal payment. That was a wrong guess: it can, by the signature.

| Option | Why not, or why |
|---|---|
| Never sign anew | A script that retries would never get its payment made |
| The file names a random id of its record | A record that is copied with the file has the same id |
| The file names the record's birth time | An image of a disk keeps that. Files of earlier releases have none. A job that starts with a new record each time could never sign anew |
| **Derive the successor** | It needs no state but the file, and no lock |

**The rule.** The successor of a payment with nonce n has nonce n + 1, even if that is used, and the old signature in place of the random bytes of hedged Ed25519. It is settled like any payment:
the block that used n + 1 holds either these very bytes or another transfer. So every copy tries the same bytes in the same order, goes on only after a proven loss, and stops at the one that is paid.
The message is still hashed into the signature's secret, so no two messages share that.

**The cost.** A run must read the blocks in which the key has paid since the loss, [except through its own record](payroll.md#what-went-with-it). If every node has dropped them, it says that the payment may or may not be paid, which is true.

**Files of earlier releases.** A successor that one of those signed is random, and cannot be recognized. Such a file [stops at any equal payment](../bugs/clients/bug-random-successor-paid-twice.md).

**The test** is `copies_of_a_lost_payments_file_pay_once_whatever_their_keys_and_records`: three copies of the file, the key and the record, two of them at once, between equal payments.
