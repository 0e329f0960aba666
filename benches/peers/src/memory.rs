//! A cap on memory that covers the operating system's page cache too, and needs no privileges.
//!
//! This process takes for itself all of the machine's available memory but the cap. Whatever a child
//! allocates and whatever the kernel caches for it must then share the rest.

use std::fs;

use anyhow::{Context, Result, ensure};

/// Leaves so many bytes available on the whole machine for as long as the result is kept.
pub fn leave_only(bytes: u64) -> Result<Vec<u8>> {
    ensure!(kernel_figure("/proc/meminfo", "SwapTotal")? == 0, "a cap needs swap turned off");
    let available = kernel_figure("/proc/meminfo", "MemAvailable")? << 10;
    let excess = available.checked_sub(bytes).context("the machine has less than the cap")?;
    // Zeroes would not be given any memory.
    Ok(std::hint::black_box(vec![1; excess.try_into()?]))
}

/// Asks the kernel to end this process, and no other, if the memory runs out.
pub fn volunteer() -> Result<()> {
    Ok(fs::write("/proc/self/oom_score_adj", "1000")?)
}

/// The most that this process has had resident, without the operating system's cache of its files.
pub fn peak_bytes() -> Result<u64> {
    Ok(kernel_figure("/proc/self/status", "VmHWM")? << 10)
}

/// Makes [`peak_bytes`] start again from what is resident now.
pub fn forget_peak() -> Result<()> {
    Ok(fs::write("/proc/self/clear_refs", "5")?)
}

/// The number on the line `name: number` of one of the kernel's files.
pub fn kernel_figure(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(file)?;
    let rest = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    let number = rest.and_then(|rest| rest.split_whitespace().next());
    Ok(number.with_context(|| format!("{file} has no {name}"))?.parse()?)
}
