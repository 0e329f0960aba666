# Warnings about the host

A node names seven faults of its machine in its status, and logs each once. It tries the kernel's settings at its start, and judges its disk and its clock by
the last 24 blocks, with no trial of its own. The container image and the compose file were written but never run under an engine.

Code: `crates/node/src/host.rs`. Commit `ca65d3a`.

## The problem

A refused BBR was one line in the log, and small socket buffers were silent. An operator saw late votes, and had to guess the cause.

## The disk

A benchmark at the start would warn before the chain has any load. But a joiner's first seconds are the ones that count, and a capped cloud disk
allows a burst that makes a short trial look good ([slow-disks.md](slow-disks.md)). A trial that repeats takes reads from the very disk that has too few.
So the node reports what it already sees: how long a block's sync took, how many blocks' state waits to be written, and whether peers have beaten its disk.
The price is that a slow disk under an idle chain shows only by its syncs. The trials were not built.

## The clock

Asking an NTP server needs a setting and a way out of the network. Asking the kernel whether it is synchronized is forbidden by the unit's sandbox. What matters is the
difference from the other validators, and each block carries one of their clocks.

A third of the leaders may lie, and with four validators a quarter of the blocks carry the node's own clock. So the node warns if two thirds of the last 24 blocks are
over 5 s off in one direction. A bare majority would let two wrong clocks of seven, or an unlucky run of leaders among 300, set off warnings on healthy nodes.
With a third of 300 lying, 16 of 24 are theirs in about one window of 2,200. A node whose blocks all arrive 5 s late gets the same warning, and is late too.

## Containers

The state's share of memory was taken from `/proc/meminfo`, which in a container shows the host. A node limited to 4 GiB on a large host would have planned for 7 GB.
It now takes the least limit of its control groups.

A test runs the compose file's script, the image's command and its health check as plain processes, with other paths and ports. It shows nothing about the
build, the volume's owner or the names of the services. The kernel settings in `deploy/90-kestrel.conf` were not loaded either, since the machine was shared.
The tests refuse BBR and large buffers, and bend the clock and the disk, through a preloaded library.
