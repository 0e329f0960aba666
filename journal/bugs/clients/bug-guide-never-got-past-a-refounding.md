# The exchange's program called sound credits void after a refounding

**Books that were begun on a first chain never got onto the next one,** even if they ended at the very block that its genesis names. Counting anew failed too.

**Who found it.** An independent tester (a model), by following `docs/exchange.md` word for word.

**The cause.** `kestrel balance --json` left out `chain_id` on a first chain, so the books named no chain. The program's test wrote `start.json` by hand, with the field.

**The fix.** The command prints the field with every verified answer. Existing books lack it for good, so the program takes a file without it for one of the first chain, as the program with an address for each customer did already.
The tester had also read that both programs fail if `start.json` is above the last kept block. That showed in a test, and new books now begin at that block at the latest.

**The tests.** `references.test.ts` now runs the guide through a real refounding, on the command's own output. `books.test.ts` has the older files and the void start.
