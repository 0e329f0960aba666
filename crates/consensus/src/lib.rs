//! The consensus engine's wiring, and the guard on every signature.
