//! Final blocks: the archive, finding the head, and following it.
