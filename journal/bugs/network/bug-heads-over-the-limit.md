# The API served heads of over 64 KiB

**Requests with heads of 70 and 100 KB got 200, though the API's limit is 64 KiB.** They now get 431 and a closed connection.

**How it showed.** A tester of the promises sent one long header in a single write. From 120 KB on it was refused.

**The cause.** The HTTP library compares its limit only while a head is unfinished, and one read can go far past it.

**The fix.** The node adds up the parsed head. Extra spaces around a header's value are not counted, and only the library's
looser limit bounds them. The cost is one pass over each request's headers.

**The test** is `a_head_is_served_up_to_64_kib_and_no_further` in `crates/node`.
