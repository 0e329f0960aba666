//! A Kestrel node.
