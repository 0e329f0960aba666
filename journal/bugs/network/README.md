# journal/bugs/network

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A copied pass counted for ever](bug-a-copied-pass-counted-for-ever.md). A pass now has a stamp, and counts only on the first connection that shows it.
- [A validator's greeting could be replayed for an hour](bug-a-greeting-could-be-replayed.md). Each greeting now counts once, and a key has at most two unfinished handshakes.
- [A proxy that moved went unnoticed](bug-a-moved-proxy-went-unnoticed.md). Every 15 s a node checks which process a new connection to a validator would reach, and replaces connections that lead to another.
- [Nothing said that UDP was blocked](bug-blocked-udp-went-unsaid.md). Validators stayed on TCP, which all but stops where packets are lost, and their operators were not told.
- [Clients of the API took the places that followers need for their polls](bug-clients-took-followers-places.md). How it showed.
- [A node said that it admitted no follower, and served one](bug-closed-node-kept-its-last-list.md). A node that has closed itself now empties its list when `admitted` is deleted from its config.
- [A validator behind NAT counted in the margin](bug-closed-state-port.md). Validators call each other's state ports in turn.
- [A validator's datagrams had no rate](bug-datagrams-had-no-rate.md). An address may now send 5,000 datagrams a second, and one more for each 512 bytes that its connections read or write.
- [One stranger could make a validator dial it until it crashed](bug-dialling-without-end.md). A node greets at most four learned addresses a second, in equal parts by who named them.
- [The stream of events said nothing of the blocks that a node skipped](bug-events-silent-on-a-jump.md). After a jump, `/v1/events` went on at the new height with no sign.
- [A stream of payments that gave way ended as if it were whole](bug-evicted-stream-looked-whole.md). `curl -f` exited with 0 at block 8 of the 26 that it had asked for.
- [A primary with a fast clock shut its standby out of the mesh](bug-fast-clock-shut-out-a-standby.md). A node remembered 1,024 greetings of each key, and refused any older one.
- [A follower behind a follower swallowed transfers](bug-follower-behind-a-follower.md). A node that cannot reach the leaders hands its outbox to its peers, one after another.
- [Nobody was charged for forged handshakes](bug-forged-handshakes-were-free.md). All strangers together now get 2,048 handshakes a second at the mesh port, which is what each subnet had.
- [Strangers could take a whole core with frames that nobody counted](bug-frames-that-nobody-counted.md). A node hangs up on a peer that keeps changing its HTTP/2 settings, and on a dialled peer that sends more than it was asked for.
- [Greetings to unreachable validators starved a follower's only peer](bug-greetings-starved-a-seed.md). A follower that reached only another follower could take a minute to greet it again.
- [The API served heads of over 64 KiB](bug-heads-over-the-limit.md). Requests with heads of 70 and 100 KB got 200, though the API's limit is 64 KiB.
- [Idle connections crashed a validator that had a low limit on files](bug-idle-connections.md). The API and the state port may each use a quarter of the limit on open files, and handshakes at the mesh port a sixteenth.
- [Polls do not pass a long line of followers](bug-long-line-of-followers.md). The fifth follower in a line cannot answer a client's poll, and the sixth is never current.
- [Lost packets on plain TCP kept a joiner out](bug-lossy-tcp-kept-a-joiner-out.md). With UDP blocked, no BBR and 1% of packets lost, a chain carried 2.6% of its load, and a joiner never came on duty.
- [The mesh never found a path that drops large packets](bug-mesh-never-found-a-narrow-path.md). The mesh now reports its stalled connections too, from either end.
- [A name stuck to the machine that it had left](bug-name-stuck-to-the-wrong-node.md). A connection looks its name up again every 15 s, and ends if the address is gone or the wrong node answers.
- [Where UDP passed a handshake but not a block, the chain all but stopped](bug-no-way-back-from-bad-udp.md). A QUIC connection that does not deliver is ended, and if its replacement fails too, that path is left to TCP for a while.
- [Nobody fetched from a standby](bug-nobody-fetched-from-a-standby.md). If a standby had the last copy of the state or of the blocks, no validator ever got it.
- [One validator's QUIC connections could pin 680 MB](bug-one-validator-pinned-quic-memory.md). The connections that one validator opens now have room for 25.5 MiB of unread bytes, where they had 272.
- [Overload was blamed on the MTU](bug-overload-blamed-on-the-mtu.md). An overloaded peer passes for a path that drops large packets.
- [A page of payments named a block whose rows it lacked](bug-page-named-a-block-that-it-cut.md). A job that saved the top of `searched` lost two of that block's three rows.
- [A wrong clock cost a validator its passes for a minute](bug-pass-outlasted-a-wrong-clock.md). A pass is signed anew when the clock jumps, and one that does not fit the clock is looked at again.
- [A validator whose port dropped calls was slow to get its links](bug-port-that-drops-calls.md). Its last link came after a median of 15.2 s, and at most 31.2 s.
- [A posted stream ignored the addresses in its URL](bug-posted-stream-ignored-its-url.md). `POST /v1/payments?addresses=…` streamed everybody's payments.
- [QUIC's window only shrank beside the fill](bug-quic-window-only-shrank.md). A cut for delay now ends with its burst, and one for loss wears off.
- [A standby fetched nothing from its primary](bug-standby-never-called-its-primary.md). A node greets its own advertised address if that is a validator's, and uses it if another process answers.
- [A stopped validator was said to have a closed port](bug-stopped-validator-had-a-closed-port.md). `validator list` printed `STATE PORT CLOSED` for a validator that had been stopped, and so sent its operator to a firewall.
- [One faulty validator could take every other validator's disk](bug-validator-took-the-disks.md). Validators are now charged for the disk's time too, beyond a short wait that is free, and so are searches by hash and short subtrees.
- [One address could shut all others out of a port](bug-work-that-could-not-wait.md). At the state port every call passes the rate limit on its own, also in a connection's first bytes.

## Replaced

- [A clock that was ahead for a moment cut two validators apart](bug-clock-ahead-for-a-moment.md). Every reading of the wall clock that the engine or the mesh takes is compared with the one before, and consensus starts again if the clock has gone back.
- [The mesh did not get BBR](bug-mesh-without-bbr.md). The kernel settings in `deploy/` make BBR the host's default, and a node warns of any other default.
