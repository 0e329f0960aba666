# Attacking the Python and TypeScript clients

**An independent tester (a model) found no forged answer and no double payment in either client, but an old balance and five smaller faults.** All are fixed, each with a test that failed before.
The runs had four validators and a follower with an index, fees of 1 and 10, and the tester's own proxies. Each ran once, on four cores of a busy machine.

## What broke

| Client | Fault | Fix |
|---|---|---|
| Python | **`account` gave a balance that had been spent 35 s before, beside an honest node.** After an old answer it asked for one block more, and took the first reply. The liar had that block too | It asks every node, and takes an answer of about now, or else the newest, as the TypeScript client does |
| Python | On a halted chain, calls took their failing polls one after the other. With a timeout of 5 s, `pay` and `receipt` had not ended after 25 s. An `asyncio.Lock` says that it is free while others still wait for it | An event ends the shared wait. Three reads then failed together after 10 s. `pay` took 20 s, since each block that it tries needs a poll |
| The example | It took no checkpoint, so it could not begin on a chain older than the trusting period, or go on after so long a stop | It reads `KESTREL_CHECKPOINT`, and uses the newer of that and its own |
| Both | `renew` of a receipt from a block that a refounding had lost threw a `VerificationError`, which blames the nodes, and which a liar can cause for a good receipt too | The genesis shows it, so it is an `InputError` with the code `lost` |
| Python | A height from before the checkpoint in `accounts` or `burned_fees` was blamed on honest nodes | It is an `InputError` |
| Python | So was an anchor in the TypeScript client's form, with strings for numbers | The same |

## What held

- **Changed and replayed answers.** A proxy changed or swapped 4,019 answers to statements, recent balances, lists, receipts, fees, watches and `sendAll` of a paid payment and its rival. Of 1,329 calls in Python and 256 in TypeScript, none gave a wrong result or an error of another kind.
  Eleven kinds of broken HTTP gave only the Python client's own errors.
- **A history signed by retired keys.** One genesis was run twice, and the second run changed the set. A proxy replayed the first run's blocks, headers, accounts, receipts and fees, with true polls. Once they knew the handover, both clients refused all of it, and Python did so from a checkpoint too.
- **Copies of a run.** Six runs of eight payments and splits lost nonces to a rival, while two copies in Python were cancelled and one in TypeScript was killed at random times. A proxy swallowed submissions and made up their fates, and in three runs a copy called `cancel`.
  Every amount was another power of two, so the payee's balance showed each part. All copies agreed with it and with each other. The cancel won in one run.
- **Amounts and references.** 2^63 + 5, 2^53 + 1 and references such as `\N`, `=1+1` and blanks came back the same from both clients, and PostgreSQL's books matched the proven accounts three times under that traffic. A run of 6,000 plain and referenced payments was paid whole. Fourteen bad orders were refused in Python.
- **Protocol 2, and the switch.** References and cancels are refused before it. Both clients give the same lines across it, with the older ones marked as unproven. Python's set equals the command's checkpoint after a switch, a limit and new governors.
- **A refounding.** Both refuse the old chain's run, and renew a kept receipt. Python's watch refuses a bare height and a void hash.

## Not tried

A browser, a slow link, validators that lie in polls, and the example on a chain that continues another, where its opening file has no nonces.
