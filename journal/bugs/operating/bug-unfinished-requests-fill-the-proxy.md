# Unfinished requests from one address filled the proxy

**Behind `deploy/nginx.conf`, one address could hold all of nginx's connections.** The new `deploy/nginx-stream.conf`
allows each address 32, counted as they are accepted.

**How it showed.** A tester of the clients held 1,524 connections, each with half of a request's head. `kestrel balance`
from another address failed 10 times of 10.

**The cause.** The `limit_conn` of nginx's `http` counts a connection only once a head has come in full.

**The fix.** A `stream` server takes port 443, counts, and passes each connection on with its client's address. With the same
attack, 10 of 10 commands succeeded, and the node still saw each client at a loopback address of its own.

**The cost.** Operators must install nginx's stream module and a second file, and port 443 serves nothing else. A client's
connection takes up to four of nginx's `worker_connections`, where it took two. Enough addresses together can still fill those.

**The test.** `the_proxy_counts_an_addresss_connections_as_it_accepts_them` in `crates/cli` checks the files, and does not
run nginx.
