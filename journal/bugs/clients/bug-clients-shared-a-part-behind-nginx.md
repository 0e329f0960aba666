# Clients shared one part of the limits behind nginx

**Addresses that differ only in the first byte counted as one, as did all of IPv6.** The proxy now names each client to the node.

**How it showed.** A review of the documents found it (C26).

**Cause.** The proxy told clients apart by its own loopback address, which has 24 free bits.

**Fix.** It also sends `Host: for=ADDRESS`, which the node believes from loopback addresses other than 127.0.0.1. A header of its
own was rejected: the earlier `nginx.conf` would pass on a client's forgery, whereas nginx always replaces `Host`. Other proxies
call from 127.0.0.1, and are not believed. An earlier node ignores the header.

**Cost.** One more look at the first bytes of such a connection.

**Test.** `clients_that_the_shipped_proxy_names_have_parts_of_their_own`, and a test of the shipped files in a real nginx.

**A lead that is no bug.** A local process that binds 127.0.0.2 can name any client. It could do the same through the proxy's own port, and [the machine is trusted](../../../SECURITY.md#who-is-trusted-with-what).
