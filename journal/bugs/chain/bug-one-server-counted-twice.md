# One server under two names counted as two archives

**Nodes deleted their blocks beside two buckets of one server, if one entry named it `localhost` and the other `127.0.0.1`.** A server is now known by its resolved addresses.

**How it showed.** An independent tester (a model) set that up with MinIO, and stopped the server. Blocks 1 to 1,023 were nowhere, in 2 runs of 2.

**Cause.** A server was the text of its URL's host and port. The marks expose only one bucket under two names.

**Fix.** Two places that share a resolved address count once, on whichever ports. Each server is also asked, with its own key, for the other bucket's mark. See [the decision](../../chain/what-an-archive-is-and-has.md).

**Tests.** `one_server_is_one_copy_by_any_name_or_port_and_two_servers_are_two` and `servers_are_one_copy_if_they_share_an_address`.
