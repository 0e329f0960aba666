# A node in the lab waited for all that other runs had written

**Under the lab's shim, `syncfs` now syncs only the folder that it is given.** The node is unchanged, and gave no wrong answer.

**How it showed.** In one run of CI on an idle machine, the fault run `random-0` broke `fates`: "node 3 at 47.39 s did not find a transfer of block 13". An independent tester (a model) kept the record.

**What the record shows.** The reply was a retryable `not_yet_available` with an empty `searched`, which is true. The judge counts it since it came 5.1 s after the node's start, and a node must find its transfers after 5 s.
All seven nodes had been started at 42.0 s, after a power cut. The six with usage records used 30 to 40 ms of CPU, and then none until 46.3 s. A `SIGKILL` took 2.7 s to end the seventh. So all were in one uninterruptible call, and 2 s after it node 3 found transfers again.

**Cause.** A start calls `syncfs` if its state looks newer than its last start, by the change time of one file. The lab's power cut keeps a hard link to each file, and a link changes that time.
Under `strace`, each node of a run with power cuts made the call at every restart, also after a clean stop. It waits for all unwritten data on the host's file system, where other runs copy their programs and states at the same time.
That this call was the one that took 4.3 s is *reasoned*: it comes between the last line of the log and the opening of the API, and we did not trace the failing run.

**A wrong guess.** The report suspected the bug that a follower forgets final transfers after a hung disk. But a second later this node had searched heights 5 to 27.

**Fix.** Each node of the lab stands for a machine with its own disk, and after a real power cut there is nothing to write. So the shim answers the call itself, with the delay of a slow disk if one is set. The judge, its limit and the scenario are as they were.

Syncing small states file by file in the node would also help real nodes that share a disk. It would need a walk of the home, where a dead mount can hang a start, and only a copied state pays this cost outside the lab.

Test: `a_node_does_not_wait_for_the_rest_of_the_hosts_file_system`.
