//! Runs whole networks of the real program in simulated time, with faults drawn from a seed.
//!
//! The simulator takes the place of the kernel, so the program has no seam for it, and a seed repeats every
//! byte. `docs/simulator.md` says how to use it. Each row uses only the rows below it.
//!
//! | Module | Job |
//! |---|---|
//! | `command`, `run` | a batch of seeds; one run, from founding to verdict |
//! | `faults`, `progress` | strike the nodes; see that they recover |
//! | `payers`, `clients`, `http` | load the nodes, and record what they say |
//! | `judge` | holds the record against the promises of safety |
//! | `world` | the machines, and the service that keeps each node running |
//! | `plan`, `population`, `record` | what a seed asks for; its accounts; what was seen |
//! | `process` | answers the system calls of a real process |
//! | `machine`, `disk`, `network`, `epoll` | what those calls act on |
//! | `scheduler` | simulated time, chance and tasks |
#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

mod clients;
mod command;
mod disk;
mod epoll;
mod faults;
mod http;
mod judge;
mod machine;
mod network;
mod payers;
mod plan;
mod population;
mod process;
mod progress;
mod record;
mod run;
mod scheduler;
mod world;

pub use command::main;
