# Urgent data gets parity where packets are lost

- **Decision.** Under QUIC, a sender adds Reed-Solomon parity to its datagrams on a path that loses over 0.3% of them by itself. The fill gets none.
- **Main figure.** At the real size with 3% lost, a joiner votes in 187 ms at the median, against 387 without.
- **Status.** Current.
