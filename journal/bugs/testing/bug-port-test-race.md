# The test of taken ports raced other tests

- **Decision.** The test takes each of the three ports from another node, and so never needs a port that it has closed.
- **Main figure.** It failed one of five full runs of the tests while the audit of `59d6e77` merged its fixes.
- **Status.** Fixed in the test. The node was right.

## How it showed

`a_taken_port_names_its_setting` occupies a node's API port, mesh port and state port in turn, and expects each start to
fail with the name of that port's setting. The audit reports that it failed once, for a port that it had just closed.

## The cause

All tests of the command run in one process. While one of them spawns a child, that child briefly holds a copy of every
open socket. So a port could stay taken after the test had closed it, and the node then named the earlier setting.

## The fix

The API port is taken from node 0, the mesh port from node 1, and the state port from node 2.

An independent review found it as strict as before. Each of the three settings is still provoked by exactly one taken
port, and must still be named.

## The cost

None.

## The test

`a_taken_port_names_its_setting`.
