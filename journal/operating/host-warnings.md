# Warnings about the host

- **Decision.** A node reports seven kinds of problem with its machine in its status, and logs each once. It tests the
  kernel's settings at its start. It judges its disk and its clock by the last 24 blocks, and runs no benchmark of its
  own.
- **Main figure.** The clock warning needs 16 of 24 blocks to be over 5 s off. A third of 300 leaders that lie can
  trigger it in about one window of 2,200.
- **Status.** Current. The container image and the compose file have been written, but never run in a container engine.

Code: `crates/node/src/monitor/host.rs`. Commit `ca65d3a`.

## The problem

If the kernel refused the congestion controller BBR, the node logged one line. Socket buffers that were too small gave
no message at all. An operator saw late votes, and had to guess the cause.

## The disk

A benchmark at the start would warn before the chain has any load. But it would slow a joiner's first seconds, which
matter most. A rate-limited cloud disk also [allows a burst](../joining/slow-disks.md) that makes a short benchmark look good. A
benchmark that repeats would take reads from the very disk that has too few. We built neither.

So the node reports what it already sees: how long a block's sync took, how many blocks' state is waiting to be written,
and whether peers have delivered state faster than its own disk. The price is that, on an idle chain, a slow disk shows
only by its syncs.

## The clock

Asking an NTP server needs a setting, and a route out of the network. The sandbox of the systemd unit forbids asking the
kernel whether the clock is synchronized. What matters is the difference from the other validators, and each block's
timestamp comes from one of their clocks.

A third of the leaders may lie, and with four validators a quarter of the blocks carry the node's own clock. So the node
warns if two thirds of the last 24 blocks are over 5 s off in the same direction. A bare majority would let two wrong
clocks of seven, or an unlucky sequence of leaders among 300, trigger warnings on healthy nodes. With a third of 300
lying, 16 of 24 blocks are theirs in about one window of 2,200. A node whose blocks all arrive 5 s late gets the same
warning, and it does have a problem.

## Containers

The state's share of memory was taken from `/proc/meminfo`, which in a container shows the host. A node limited to 4 GiB
on a large host would have planned for 7 GB. It now takes the least limit of its control groups.

A test runs the compose file's script, the image's command and its health check as plain processes, with other paths and
ports. It shows nothing about the build, the volume's owner or the names of the services. The kernel settings in
`deploy/90-kestrel.conf` were not loaded either, since the machine was shared. The tests refuse BBR and large buffers,
and bend the clock and the disk, through a preloaded library.
