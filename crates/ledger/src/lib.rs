//! Kestrel's accounts, transfers, blocks and validator sets.
