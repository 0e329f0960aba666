# journal/operating

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [Backups and restores read the archives, and a poll confirms a backup](backups-beside-archives.md). `db backup` and `db restore` take from the node's archives what their own source lacks, and believe a block only by a header or a certificate.
- [Backups of a running node](backups.md). A backup is a second process that copies sealed pieces and final blocks, and a restore rolls those into a new store and compares the root.
- [A build names its source, and one command makes a package](builds-and-packages.md). Only the command's crate knows the commit and the features, and `cargo xtask deb` wraps it for Debian.
- [Every change and fix from 0.1.0 to `07caa5fc`](changes-until-07caa5fc.md). The long form of the changelog, with the steps that only users of the unreleased builds before `385e602` needed.
- [Fixes until `728ee5cb`](changes-until-728ee5cb.md). This is the changelog's list of fixes as it stood at `728ee5cb`, which it no longer carries.
- [Every change from 0.1.0 until `fae65c84`](changes-until-fae65c84.md). The changelog has the upgrade steps and the main gains.
- [The gates are a crate without I/O](gates-crate.md). Whether a node is ready, or may be stopped or wiped, is decided in `kestrel-gates`, by functions of one report of 21 facts.
- [Keys: encrypted files, and programs that sign](guarded-keys.md). A key file may be encrypted PKCS #8, as OpenSSL writes it.
- [Warnings about the host](host-warnings.md). A node reports seven kinds of problem with its machine in its status, and logs each once.
- [Refusing mistakes that cannot be undone](irreversible-mistakes.md). Input that a person types is refused unless it is clearly what was meant.
- [Running it as an operator would](operating.md). We ran the systemd unit, the alerts and the runbook for real, and fixed what they told the operator.
- [Operators are served apart from clients](operators-port.md). Probes have a reserve on the API's port, a second port can take all that operators call, and alerts are judged for each chain apart.
- [Builds before `728ee5cb` are refused by name](refusing-older-builds.md). Nodes and commands no longer work beside `441817a2` or `385e602`, and say so.
- [A restore sweeps once, and checks the root afterwards](restoring-in-one-sweep.md). `db restore` streams the rolled accounts into the store's bulk load.
- [Shortening the manual, and not the code](shortening-the-manual.md). The manual keeps what users must do, the promises, the bounds and the formats that other programs read.
- [Upgrading, and opening slowly](upgrading.md). A node that finds a state in the first store's layout tells the operator to run one command, `kestrel db reset`.
- [Knowing who is signing](who-is-signing.md). Each validator tells the others whether it has voted lately, in one more byte of its keep-alive messages.
