//! The quotas of the node's user and group. That of a project already shows in the file system's counts.

use std::path::Path;

/// The bytes that are left and those that are allowed, for each quota on the disk of `folder`.
#[cfg(target_os = "linux")]
pub(super) fn room(folder: &Path) -> impl Iterator<Item = [u64; 2]> {
    use nix::sys::quota::{QuotaType, quotactl_get};
    use rustix::process::{getegid, geteuid};

    let device = device_of(folder);
    let owners =
        [(QuotaType::USRQUOTA, geteuid().as_raw()), (QuotaType::GRPQUOTA, getegid().as_raw())];
    owners.into_iter().filter_map(move |(kind, id)| {
        let quota = quotactl_get(kind, device.as_deref()?, id as i32).ok()?;
        // A soft limit turns hard after its grace. Both are in KiB.
        let limits = [quota.blocks_soft_limit()?, quota.blocks_hard_limit()?];
        let allowed = limits.into_iter().filter(|it| *it > 0).min()?.saturating_mul(1024);
        Some([allowed.saturating_sub(quota.occupied_space()?), allowed])
    })
}

#[cfg(not(target_os = "linux"))]
pub(super) fn room(_: &Path) -> impl Iterator<Item = [u64; 2]> {
    std::iter::empty()
}

#[cfg(target_os = "linux")]
fn device_of(folder: &Path) -> Option<String> {
    use rustix::fs::{major, minor, stat};

    let device = stat(folder).ok()?.st_dev;
    let number = format!("{}:{}", major(device), minor(device));
    let mounts = std::fs::read_to_string("/proc/self/mountinfo").ok()?;
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&number))?;
    Some(mount.split_once(" - ")?.1.split(' ').nth(1)?.into())
}
