# A log that nobody read froze a validator

- **Decision.** One thread writes the log from a queue of 4 MiB, which drops and counts what does not fit. A node's claims to be signing and complete lapse after 5 s.
- **Main figure.** With its pipe full and its vote needed, the chain made 15 blocks in 15 s, where it had made none.
- **Status.** Fixed.

**How it showed.** One of four validators wrote to a full pipe, and another was stopped. The first froze at its next line, which was the warning about the margin. Its API did not
answer, it ignored SIGTERM, and its peers counted it as signing for all 60 s that were watched.

**The causes.** Each line was written on the thread that logged it, here under a lock that votes need. And consensus has threads of its own, which went on repeating the last claim that the frozen task had made.

| Option | Outcome |
|---|---|
| Log outside that lock | Any other line still blocks a thread that serves votes |
| Make standard error non-blocking | The flag is shared with every process that has the same pipe or terminal, and lines can be cut in half |
| **A bounded queue and one thread** | Chosen |

The message of a panic and the last line of error go the same way, or a broken process could not end. An exit waits for the queue for at most 3 s each time, so the node above now stops in 3.3 s.

**The cost.** A SIGKILL can lose the lines of the last moment.

**The tests** are `a_validator_whose_log_is_not_read_votes_answers_and_stops` and `a_claim_of_health_lapses_unless_it_is_renewed`.
