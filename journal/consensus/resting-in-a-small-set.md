# An incomplete validator rests in a small set too

- **Decision.** In a set of up to 20, an incomplete validator lets its turns go while 2f others are complete and signing, and a quorum
  signs without it. It decides that alone, says so in its keepalives, and is skipped only on its own word.
- **Main figure.** Beside a joiner with the fill off, payments took 1,353 ms at p99, against 1,432 when it led.
- **Status.** Current.

Code: `may_rest` and `saw_resting` in `crates/consensus/src/transport/routes.rs`, and `voting/liveness.rs`.

## The problem

An independent reviewer (a model) found that a joiner among four made blocks of 3,300 to 9,500 where the others made 16,000. On an idle machine at 50,000 a second, its first
block had 2,000 transfers in three runs of six. Leading also costs it the time that it needs for its votes. Large sets have had a rule for this.

## Options

1. **The large sets' rule,** by which everyone works out who rests from who says that it is filling. Not built. A joiner of `728ee5cb` says that
   and still leads. Among four, two early timeouts and two votes make neither certificate, so its views could last 3 s.
2. **The joiner passes, and nobody knows before.** Not built. The next leader would not begin early. And a joiner that is still executing the parent enters its view late, and so passes late.
3. **It says so.** Chosen. The word is a bit in the keepalive's last byte, which `728ee5cb` reads as 0. Such a peer waits for the pass, as in option 2.

A validator that stops saying it rests for one more block time, so that it does not propose to peers that still skip it.

A liar that says it rests loses its own turn. One that says so to only some can fail that turn, as it always could. By claiming to be complete, f liars can make
up half of those who lead, as in a large set. By denying that it signs, a liar makes the joiner lead, as before.

**Wrong at first:** the joiner rested even when its vote was needed. The lab's test in which it carries the quorum beside a faulty leader failed, since it made no block.
With a third of the turns lost already, and a liar among the rest, its turn is worth having.

## Runs

Four real nodes at 2,500 transfers a second, with round trips of 50 to 150 ms and the fill off. The three networks ran side by side on a busy machine, once each.
In the first two rows, the changes to [the leader's turn](leaders-turn.md) were on and off with it.

| | Its proposals in 28 s | p50; p99, ms | After a peer was killed, it led within |
|---|--:|--:|--:|
| It rests | 0 | 782; 1,353 | 3 s |
| It leads | 7 | 798; 1,432 | |
| It rests among three of `728ee5cb` | 0 | 798; 1,533 | 3 s |

All made 1.000 blocks a second. A joiner of `728ee5cb` among new validators was not run, and only a unit test covers it. The checker judges resting only in sets of over 20.
