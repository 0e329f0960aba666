# Planted bugs

Every promise now has at least one planted bug, and `cargo xtask mutants` fails unless one named check catches each.
