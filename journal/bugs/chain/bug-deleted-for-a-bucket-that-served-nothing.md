# Blocks were deleted for a bucket from which none could be served

**A server that ignores `Range` passed the check before a deletion, but gave no block to a client or to a new archive.** Such a server is now read from the start of the object, and a deletion also tries the way that a client's request takes.

**How it showed.** An independent tester (a model) used a mock and `rclone serve s3`, and then replaced the other archive's disk. Every node refused old blocks while the bucket showed as up and whole, in 2 runs of 2.

**Cause.** The check read whole objects. Serving and copying read ranges, whose answer 200 the library refuses, and dropped that error.

**Fix.** A refused range is asked for again without one. Copying between archives reads whole objects, in one request where it took up to 32. Each reading before a deletion, and each audit, ends with one block read as for a client. If that fails, the archive is no copy and shows as down.

**Cost.** From such a server a block costs half an object on average, which is charged to the clients' shared rate.

**Tests.** `a_server_that_ignores_ranges_serves_clients_and_fills_a_new_archive` and `nothing_is_deleted_for_a_server_from_which_no_client_could_be_served`.
