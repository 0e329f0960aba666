# Idle connections crashed a validator that had a low limit on files

- **Decision.** The API and the state port may each use a quarter of the limit on open files, and handshakes at the mesh
  port a sixteenth.
- **Main figure.** With a limit of 4,096 files, a validator aborted within 8 s. It now goes on beside 9,292 attempts to
  connect.
- **Status.** Fixed.

**How it showed.** In the audit of `59d6e77`, one address opened connections to all three ports and sent nothing. With
hard limits of 1,024, 4,096 and 8,192 files, the validator aborted after 2 to 8 s, because it could not open its
journal. It had warned of the low limit at its start.

**Cause.** Only the API scaled its bound by the limit. The state port took 4,096 connections whatever the limit was, and
the mesh port 1,024.

**Fix.** All three scale, and together take at most nine sixteenths of the limit. From 16,384 files on, their bounds are
what they were. We ran the attack again with limits of 1,024 and 4,096, and the validator went on.

**Cost.** Under a limit below 16,384, the API has half as many connections as before. The node's own files must fit in
the rest of the limit. A state of 1.5 billion accounts has about 5,000, so it still needs the 16,384 that [the
runbook](../../../docs/runbook.md#check-the-host) asks for.

**Test.** `idle_connections_to_every_port_do_not_end_a_validator` in `crates/cli/tests/cli/few_files.rs` gives a
validator 512 files, in a network that needs its vote for every block.
