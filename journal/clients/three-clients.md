# Protocol 3 in TypeScript and Python

**Both clients pay with a copy of the Rust library's machine and make its checks, and all three replay one set of transcripts and vectors.** A run needs no saved state beyond its first signatures.
Signing was TypeScript's gap, and libsodium's WebAssembly closed most of it.

## The problem

[Protocol 3](protocol-3.md) had one client. TypeScript could read bundles and not make them, took a statement's rows on a node's word, and left a lost payment to its caller. A bank's books are often in Python, which had no client.

## The options

Only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| Python's core | Bindings to the Rust client | A wheel for each platform, and no second reading of the protocol |
| | **Python, on libraries for all arithmetic** | `pip install` needs no compiler. It has 3,400 lines |
| Its HTTP | Blocking, with threads | A thread that reads from a dripping node cannot be ended |
| | **`asyncio` and aiohttp** | One task for each node, begun 1.5 s apart, and the first proven answer cancels the others. That is one function, where TypeScript has five files. It has no smaller requests for a slow link |
| Ed25519 in Python | libsodium alone | It is stricter than ZIP 215. A rival with an odd signature would leave a payment open for ever |
| | **ed25519-zebra verifies, and libsodium signs** | 44 and 26 µs. No library has a hedged signature, so that calls libsodium's steps one by one |
| A lost payment | The Rust library's `Record`, which saves successors and outcomes | Most bugs of this folder were in such files |
| | **Derive them anew from the run at each call** | Every copy walks the same nonces to the same bytes. The price is that the nodes must still have the blocks (KI105) |
| What `pay` takes | A list | A caller would retry with the open ones alone. Their successors would take other nonces, and be paid a second time. So a run is opaque |
| A statement's check | The ledger's `is_complete`, between each two anchors | It needs the rows twice |
| | **Undo each row, and compare with each anchor on the way** | The walk did that anyway for the balances. It gives the model's verdict on all 36 statements of the vectors |
| A cancelled payment's error | `ConflictError` | Programs prepare a payment again after that. It is now one kind of `NeverError` |

The transcripts did their job: both machines passed all of them at the first run, and then all jobs on real nodes.
Of 21 faults that we planted in the two clients, the vectors and transcripts missed one in each: a statement that ignores a debit's nonce. Between anchors the count of debits shows the same, so a case without an anchor was added.

**KI105 was looked at again, and stays.** To save only "paid at this height" is not enough: a lost row's successor takes its nonce from the outcomes of the rows before it, so those must be saved too, and merged between copies.
A saved outcome must also be checked against a later chain, and [one that was not](../bugs/clients/bug-cancel-that-a-refounding-voided.md) gave a wrong answer. That is the Rust library's `Run` and most of its `pay`, about 500 lines, twice more. None of it was built.
`open` is true meanwhile, and pays nothing twice.

## Speed

10,000 payments to new addresses with checksums, and then their balances. Five nodes of a test build and the client shared four cores of a busy machine, with fees of 1 and 10.
The clients took turns, two to four times each, and the libraries' results were checked. Figures are seconds, with the client's CPU time in brackets. A payment waits up to a second for its block.

| Client | Signed, final and verified | With references, once | Balances |
|---|---|---|---|
| The command | 1.4 to 2.0 (0.6 to 0.7) | 2.0 (0.9) | 0.10 to 0.35 (0.1) |
| TypeScript before | 8.5 to 9.7 (8.1 to 8.9) | | 0.57 to 0.76 (0.5 to 0.7) |
| TypeScript | 3.1 to 4.2 (2.7 to 3.1) | 4.4 (3.9) | 0.58 to 0.77 (0.5 to 0.7) |
| Python | 2.1 to 2.4 (1.3 to 1.5) | 2.9 (1.5) | 0.98 to 1.02 (0.9) |

What each change gains by itself, in CPU time for one payment in TypeScript:

| Change | Before | After |
|---|---|---|
| libsodium multiplies the base point, for 128 signatures or more | 660 µs | 118 µs. Loading it takes 43 ms, and it adds 2 MB to the installation |
| A payment that this program has signed, and that is unchanged, is not checked again | 137 µs | nothing |
| libsodium checks a saved bundle | 2,100 µs | 230 µs |
| It replaces WebCrypto for a saved plain transfer | 137 µs | 130 µs, and one path less |

**Not taken.** A larger table in `@noble/curves` took the multiplication from 286 to 205 µs with a window of 8, and to 172 µs with 10, after 150 ms of set-up. BigInt is the limit.
WebCrypto could multiply if a fresh key's secret served as the signature's nonce. But such a secret is clamped, so the nonce would be biased, and enough signatures with biased nonces reveal the key.

**What is left.** TypeScript still takes four times the command's CPU for a payment. Outside libsodium, a profile of signing shows mostly hex and copies of bytes. Python spends 72 µs on each address's checksum, which is most of its time for balances and over half of that for signing. We found no compiled library for Bech32m, and wrote none. Bare hex skips it.

## Reconcile

[The example](../../clients/python/examples/reconcile.py) writes a block's payments, its balances and the height in one transaction, which moves the height only from the one before. So two feeders may run at once.
Its test kills two feeders again and again, once while a lock holds them between the payments and the balances, and crashes PostgreSQL. References such as `'); drop table payments; --` and `\.` come back unchanged.
With 40 such rounds and about 8,000 payments, each was booked once, no account differed, and the fees equalled the proven sum. CI runs six rounds.

Once, by hand, both clients paid one run at the same time, after two of its three payments had lost their nonces. They reported the same blocks, and each was paid once.
