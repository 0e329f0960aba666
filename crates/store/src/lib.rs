//! Versions of a partly present trie on disk.
