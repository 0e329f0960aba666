# A corrected payroll said that nothing was sent

**`kestrel send` now says how many of a file's payments are paid when it refuses other rows, and no row can hide in the header of a CSV file.**

## The corrected payroll

A payroll of three rows was killed after it had saved them. One amount was corrected from 70000 to 70, and the command was run again.
It first saw the saved run through, as every `send` does, and then failed with `nothing was sent: may.run holds another payment, or other rows`.
The recipient had 70,000. Whoever believes that line deletes `may.run`, runs the command again, and pays everybody twice. The key's record
does not object, since that run is settled.

The error now counts the paid and the open rows. Refusing before the saved run is seen through would not help: its transfers may be in a mempool
already, and only their outcome tells what is left to pay.

A corrected file under a *new* name of `--once` is still a second payroll. The command cannot tell it from next month's.

## The row in the header

Under the header `address,amount,"name`, whose quotation mark is never closed, the first row became part of the third column's name if it had a
quotation mark too. The command paid the other rows and succeeded. Rows and titles were checked for addresses that they had taken in, and the header was not. Now it is.

## What held

A successor's signature takes its nonce from the key's secret prefix, the lost signature and the whole message, and its public key from the secret. So
no nonce serves two messages, whatever a file holds. That was read, and not tested further.
