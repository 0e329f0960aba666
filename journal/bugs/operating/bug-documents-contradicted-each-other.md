# The documents contradicted each other

A review of the manual listed 31 places where two statements could not both be true, and this is how each was settled.

| Statements | Settled by |
|---|---|
| Releases with one protocol work together, yet this one refuses `385e602` | The changelog's rule names its exception |
| No promise may be weakened, and a paragraph below listed weakened ones | That paragraph [is in the journal](../../runs/verdicts.md#how-the-promises-have-changed-since), and the rule links to it |
| A start is all it takes after any outage, but not after a trusting period | The recipe names the exception |
| More than f lost disks are unsafe; under n - 2f are safe | The second is what the model checks. The recipe now has it |
| The chain halts with "over a third" down | It halts with a third, as with 2 of 6 |
| A full block has 5.8 MB; the largest has 9.4 | The code's bounds go by the largest, and `SECURITY.md` now does |
| A key file is its owner's alone, but Kubernetes mounts one with mode 0440 | The code allows just that case, and `SECURITY.md` now says so |
| A container must not restart after exit code 3, but the shipped ones do | A mark on the disk makes each restart exit again, so the warning went |
| All but `systemctl` runs as the user `kestrel`, but an upgrade needs root | The runbook names that step |
| The default limit suits four cores; four slow cores are late. A validator needs over one core; one will do | Each now names its condition |
| Three lanes and two values of the header; 25 and 30 minutes; exit code 1 for every failure | Corrected |
| P3, P12 to P14, P18, P25, P30 and P41 each have an exception elsewhere in the manual | No promise was reworded. [The known gaps](../../../docs/promises.md#known-gaps) list each exception |

In the others the product was wrong: twins, copied data, `/health/ready`, the Service for clients, the proxy's shares, keys of small order and unsettled payments.
Each has its own entry, or its line in [the known issues](../../../docs/known-issues.md).
