//! Transfers on their way to a block.
