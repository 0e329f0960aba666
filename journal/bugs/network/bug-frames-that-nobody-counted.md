# Strangers could take a whole core with frames that nobody counted

- **Decision.** A node hangs up on a peer that keeps changing its HTTP/2 settings, and on a dialled peer that sends more
  than it was asked for.
- **Main figure.** The attacks took 77 to 97% of a validator's core. Each now takes at most 12%.
- **Status.** Fixed.

**How it showed.** `SECURITY.md` says that all strangers together get about a fifth of a core at the state port. The
audit of `59d6e77` took 92% of a core with `SETTINGS` frames that change the windows of 128 open calls, and 95% as a
peer that the node had dialled and that sent junk.

**Cause.** The rate limit counted bytes, but such a frame of 15 bytes touches every open call. And it applied only to
connections that a node had accepted, though a stranger can make a node dial it.

**Fix.** Both ends now follow the frames in what they read. A node sends two frames of settings, and a peer may send
eight. Every 64 frames cost a caller one unit of the rate limit.

A dialled peer has a credit in bytes, of which each frame takes at least 1 KiB. A call adds its largest reply to that
credit, and takes back what the reply did not need. A ping adds a little. So replies come at any speed, and a peer that
sends anything else soon loses its connection.

The table has the share of its one core that a validator of four used, with no load, in 10 s of each attack. The first
four came from 16 addresses, which connected again whenever they were hung up on. Each figure is one run on a busy
machine. The old build was a release build, and the new one a debug build.

| Attack | At `59d6e77` | Now |
|---|--:|--:|
| None | 2% | 3% |
| Changes of settings | 77% | 8% |
| Updates of the windows of 128 calls | 7% | 9% |
| Heads that repeat one header 30,000 times | 5% | 12% |
| Calls that are reset at once | 5% | 10% |
| A dialled peer: large frames; empty ones | 97%; 93% | 12%; 10% |

**Cost.** None that we measured. A peer may still fill the largest reply of each call with junk, before it is replaced. In
a trial of 270,000 honest calls of every size, through a relay that cut the bytes at random, nobody was hung up on. A
sixth of those calls were cancelled, and 100 callers shared one address.

**Tests.** `a_caller_that_keeps_changing_its_settings_is_hung_up_on` and
`a_dialled_peer_that_sends_what_nobody_asked_for_is_hung_up_on`, in `crates/net/tests/strangers.rs`.
