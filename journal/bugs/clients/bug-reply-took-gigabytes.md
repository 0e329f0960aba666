# One reply made a client take gigabytes

**A reply of 41 MB of nested lists took 2.5 GB to parse.** Both clients now count a reply's commas, brackets and braces first, and refuse over a million.

**How it showed.** An independent tester (a model) added one unknown field to true replies. Under a cap of 2 GiB three commands and the TypeScript client aborted (T4).

**Cause.** Only bytes were bounded, and both parsers build each value in memory.

**Fix.** The tester suggested a bound on bytes for each route. That would leave blocks and lists of accounts, which must be large. A full block has about half a million values.
The cost is one more pass over each reply.

**Tests.** `a_reply_with_more_values_than_a_full_block_is_refused_unread`, and its like in TypeScript.
