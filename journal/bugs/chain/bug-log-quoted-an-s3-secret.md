# The log showed a secret that S3 had quoted

**With the two halves of the credentials swapped, the log had most of the secret.** Of a server's refusal, only the status and the code are now shown.

**How it showed.** An independent tester (a model) made a mock that quotes an unknown key's id, as Amazon does. The log had 27 or 28 of 40 characters, in 3 runs of 3.

**Cause.** The library's error has the server's whole answer.

**Fix.** The answer's text is dropped. Striking the secret out would miss the pieces that a server quotes after splitting it at a slash.

**Tests.** `a_key_that_the_server_quotes_is_not_shown`.
