//! API types, a client, and verification of answers.
