# A crashed leader was waited for, since it had signed the last certificate

**When a third crashed, the next view's leader cost 1.5 s although its connection had closed.** A leader whose connection closes together with others is now skipped at once.

**How it showed.** [Among 22 machines](../../runs/where-the-time-goes.md), the gap at a crash was 3.8 s, where the build before had 1.5. The record of that run shows where it went:

| From the crash, s | |
|--:|---|
| 0.04 | A block becomes final. The seven that crashed had all voted for it |
| 1.47 to 1.60 | All 15 that are left time the next view out. It had no proposal |
| 2.01 | The next leader proposes 29,078 transfers |
| 3.66 | The last vote. Nobody had read ahead, and eight full validators read for themselves and for seven joiners, whose paths took 0.5 to 1.0 s |
| 3.85 | That block is final |

So the gap needs a crash just before the turn of one that crashes, which happens in a third of runs. It does not show that the later build was worse.

**Cause.** A leader that is not connected [counts as there](../../consensus/absent-leaders.md) if it signed the newest certificate, since then only this node's connection may have broken. After a crash no newer certificate comes until the view is over.

**Fix.** That exception no longer holds if the leader and another validator have both lately spoken to this node and are both gone. Liars can so make a node time out a leader to which it has no connection, which costs its `finalize` in that view.
It should take about 1.3 s off such a gap (calculated, and not run on those machines). A leader that crashes alone still costs 1.5 s.

**What is left.** The first block after the crash was not read ahead, and that cost 1.4 s. We did not find out why.

**Test.** `a_leader_that_crashes_with_others_is_skipped_though_it_signed_the_last_certificate` fails without the fix.
