# Every payment has a name

**Each payment of `kestrel send` is one file under its name, in a folder beside the key. One without a name is refused while an equal one is open, and for 24 hours after that was paid.**
A command that is killed at any step and run again now pays once. On `728ee5cb`, one of four that were killed after `final at` paid twice.

## The problem

An independent reviewer (a model) showed three faults on real nodes:

- A plain `send` that was killed after it had printed `final at` paid again. Its last step left the same files as its success.
- `--once invoice-17.json` paid again from another working folder.
- Two copies of a key both exited with 0 under `--no-wait`, for one payment.

The key's *record* held its last payment and up to 256 unreported ones. Seven stages, three kinds of "who has heard" and a spare copy tried to tell
a second try from a second payment. That cannot be done: they are the same input. One of the two must be refused.

## The options

| Option | Why not, or why |
|---|---|
| A reference in the transfer, which the chain refuses to repeat | It needs a leaf for each payment, 1.3 billion a day at 15,000 a second. And a plain command still has no reference |
| Refuse an equal plain payment for ever | The same tip or rent by hand would need a name years later, and the index would never shrink |
| **Refuse it while the earlier is open, and for 24 hours** | Retries come within that. The refusal has exit code 4 and never 0, since the earlier payment may be another caller's |
| `--no-wait` exits with 75 | It would break every script that uses it. It keeps 0, and says that nothing is paid yet |

**Print the ticket first, and then save?** The reviewer proposed that, so that a ticket without a file proves that nothing was sent. But a wrong `--record`, or a folder
from a backup, looks the same, and "safe to make again" would then pay twice. So the file comes first, and an unknown ticket stays "may or may not be paid". Only
after printing does a payment become the key's last, which other commands send.

## One file name in many folders

Scripts for `728ee5cb` may use `jan/rent.json` and `feb/rent.json`, or `payment.json` in each order's folder. To call the second paid would be a wrong answer.

| The name is | Why not, or why |
|---|---|
| The base name | Those scripts would be refused, or worse, told "paid" |
| The full path | That is `728ee5cb` |
| **The path as typed, with the rows** | Other rows, or another typed folder, are another payment. The same text from another working folder is the fault above, and also a script that changes folder for equal payments. Nothing tells those apart, so it exits with 4 |

A path that ends with another counts as the same name. What remains is a script that types `$PWD/invoice.json` in a new folder at each try.

We guessed wrongly twice. Our first version entered a file under its base name, so `--name a/b --once FILE` was saved where `--name a/b` did not look. Reading
found that. It also refused any paid name whose file was missing. The test that kills two callers at every step found a command that was killed before it had written its
file, whose payment another command had then seen through. It was refused for good. Now only a payment whose own command has seen it paid is refused so.

A third slip was in that test. To save time we stopped killing before a folder's sync, and the rerun of a plain command then passed on `728ee5cb` too: that very moment was its
trigger. Running each new test on the old build showed it, and the test kills there again.

## A million payments

Files are spread over 256 folders by a hash of the name, and nothing lists them. Equal rows and ids are found through 256 lists, which forget a payment once it bars
nothing, and an id after 30 days. A paid payment drops its validator set, which would be most of its file, and keeps 0.7 KB.

`send --no-wait` took 25 to 89 ms with an empty folder. Beside a million empty files and lists of a full day's 86,400 payments it took 50 to 104 ms (five runs each, on a busy machine).

## Older files

A record of `728ee5cb`, `441817a2` or `385e602` is moved into the folder by the first command that needs it. Files of `--once` keep their format. A test replays what
each of the three builds wrote.

## What it ended

Both double payments above, a payroll that was paid again under a new name, and the callers who kept only an id that two equal payments shared. A caller that has lost both
its folder and its file can still pay twice, and nothing on the chain could show that.
