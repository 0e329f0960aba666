# The exchange's program credited Mary Smith and John Smith to "Smith"

**Deposits of 500, 70 and 1 gave `{"Smith": 571}`.** With Windows line ends, only the last customer was credited.

**Who found it.** An independent tester (a model), who saw the first and read the second.

**The cause.** The program split a line of `customers.txt` at each space, and kept the last two words.

**The fix,** in both programs: the last word is the reference or the address, and all before it is the name. Any white space and line end will do.
A line with one word, a reference that two names share, or a name that is not UTF-8 ends the program before it books the block, with that line in the error. Names in another encoding could otherwise be read as the same.

**The test** is "a customer's name is all before the last word, or the line is refused" in `books.test.ts`. `references.test.ts` uses such a file on a real network.
