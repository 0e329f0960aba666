# Two halves of the senders take turns behind a backlog

- **Decision.** Behind a backlog, the leader after next is sent one block's worth from one half of all senders. The halves alternate by height.
- **Main figure.** In the crate's simulation, a deep backlog is forwarded 2.2 times, down from 3.6.
- **Status.** Current.
