//! Load, scenarios and benchmarks.

fn main() {}
