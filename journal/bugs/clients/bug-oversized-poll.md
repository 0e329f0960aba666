# One false poll held the TypeScript client's thread for seconds

**The client hashed a poll of any size.** It now refuses one with over five levels, or over 4,096 nonces in one, which no node makes.

**How it showed.** A liar's poll of 470,000 linked levels held the thread for 2 to 3 s.

**Who found it.** A tester of the clients, on `015288e`.

**The cost.** None.

**The test** is "a poll that is larger than any node makes is refused unread" in `clients/typescript/test/faults.test.ts`, which
failed without the fix.
