# Planted bugs

Every promise now has at least one planted bug, and `cargo xtask mutants` fails unless one named check catches each.

## Mechanical mutants

`cargo-mutants` is run by hand on the safety rules, the signing guard and the trie's verification.
