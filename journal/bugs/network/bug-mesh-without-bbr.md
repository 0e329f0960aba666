# The mesh did not get BBR

> **Replaced.** See [ordinary-hosts](../../network/ordinary-hosts.md).

- **Decision.** The kernel settings in `deploy/` make BBR the host's default, and a node warns of any other default.
- **Main figure.** With 0.1% of packets lost, the audit's chain carried 1,900 to 2,800 of 15,000 transfers a second under
  Reno, and all of them under BBR.
- **Status.** Fixed. With BBR and that loss, a joiner still missed `duty` in one of the audit's two runs.

## How it showed

The audit of `59d6e77` ran four validators 50 to 150 ms apart, with an MTU of 1,500, in network namespaces whose default
congestion control was Reno. The pieces of a block took up to 2.3 s, and the chain made 0.26 to 0.40 blocks a second. No
node warned of anything. The lab had missed it because its hosts' default was BBR.

## The cause

Only the state port asked for BBR. The mesh, which carries the blocks, got the kernel's default. On stock Linux that is
Cubic, and `deploy/90-kestrel.conf` kept it on purpose.

## The fix

That file now sets `net.ipv4.tcp_congestion_control`, so a host that is set up by the runbook gives the mesh BBR. The
node cannot ask for it by itself, because the engine's runtime opens those sockets and has no such option. On any other
host it raises `no_bbr`.

## What it costs

Every other program on the host gets BBR too. A host that was set up earlier needs the file again.

## The test

`the_kernel_settings_give_the_mesh_bbr_and_a_node_warns_of_another_default` reads the file, and starts a node under a
kernel that names Cubic as its default.
