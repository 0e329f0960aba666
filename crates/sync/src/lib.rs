//! Fetching and serving trie state.
