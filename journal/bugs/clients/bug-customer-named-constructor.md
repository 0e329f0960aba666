# A customer named `constructor` stopped the exchange's program

**The program in `docs/exchange.md` crashed at that customer's first deposit, and again at each restart.** No later deposit was credited.

**How it showed.** A developer followed up a suspicion with a test: `Cannot convert function Object() … to a BigInt`.

**The cause.** The credits were a plain object, which inherits properties of that name and some others.

**The fix.** The object now has no prototype. It costs nothing, and the file of the books is the same.

**The test** is "the guide's program credits a customer of any name, also after a restart" in
`clients/typescript/test/exchange.test.ts`.
