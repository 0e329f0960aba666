//! The simulator's command. See `docs/simulator.md`.

fn main() -> anyhow::Result<std::process::ExitCode> {
    cfg_select! {
        all(target_os = "linux", target_arch = "x86_64", target_env = "gnu") => kestrel_sim::main(),
        _ => anyhow::bail!("the simulator runs only on x86-64 Linux with glibc"),
    }
}
