# What is chosen at once goes in several slices

- **Decision.** In a set of over 60, a leader cuts a slice whose relays would each have to send over 12.5 MB, as far as it has slices to spare.
- **Main figure.** For a full block that is chosen at once among 300, a relay sends 12 MB and not 59. Among 1,000 it is about 20 MB and not 200 (all calculated).
- **Status.** Current. Its gain was not measured.

A slice has about 60 relays, however large the set. Each sends its piece to 42% of the validators, which is 6 copies of the slice among 300, and 21 among 1,000. An independent reviewer (a model) noted that one slice may be a whole block,
when a leader has a backlog and its accounts are in memory. That takes half a second of a gigabit link among 300, while the other links are idle.

Each slice has relays of its own, so more slices spread the same bytes over more links, and no message changes. More relays for a slice would need narrower pieces, which `728ee5cb` refuses, and more packets for everyone.
A view has only 12 slices, and the last with transfers is the one that votes wait for. So a part is never smaller than it takes for the rest of the largest block to fit the slices that are left.
