# A node aborted while it ended

**A node that ended while it dialled over QUIC could die of `SIGABRT` in place of giving its exit code.** The program now ends without running the exit handlers of C libraries.

**How it showed.** [In 4 of 327 stops](../../runs/checking-the-streamed-blocks.md#a-clean-stop-that-aborted) just after a start, and in 1 of 112 starts on a full disk, which broke P20 and P35.
Nothing was lost. But systemd would have restarted a node that should have ended with 3 after a fork.

**The cause.** No command waits for its threads, since a name lookup or a disk may hang. `exit` runs a handler of `aws-lc` that locks its random generators for good, and a thread that then needs one aborts.

| Option | Verdict |
|---|---|
| `_exit`, at the end of `main` and in the hook for a lack of threads | Chosen. It covers every command, code and library. The log is flushed before, and standard output is written by lines |
| Wait for the threads | Not built. Without a limit a stop can hang, and with one the race stays |
| `ring` in place of `aws-lc` | Not built. The engine's cryptography links `aws-lc` in any case |

**Reproduced** with segments of 1,400 bytes, by stopping a validator 30 to 200 ms after its start, beside three others. A preloaded exit handler slept for 100 ms, to widen the race.
Before, 18 of 40 stops aborted. After, none of 59 did. Two of those 59 died of the signal itself, as any process does that gets it before it has set its handler. The machine was busy.

**The test** is `no_exit_handler_runs_beside_the_threads_of_a_node_or_a_command`, with a handler that always aborts. It fails without the fix.
