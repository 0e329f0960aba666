//! A binary Merkle trie that can be partly present.
