//! The quotas of the node's user and group. That of a project already shows in the file system's counts.

use std::path::Path;

/// The bytes that are left and those that are allowed, for each quota on the disk of `folder`.
#[cfg(target_os = "linux")]
pub(super) fn room(folder: &Path) -> impl Iterator<Item = [u64; 2]> {
    use nix::sys::quota::{QuotaType, quotactl_get};
    use rustix::process::{getegid, geteuid};

    let owners =
        [(QuotaType::USRQUOTA, geteuid().as_raw()), (QuotaType::GRPQUOTA, getegid().as_raw())];
    owners.into_iter().filter_map(move |(kind, id)| {
        // Before Linux 5.14 it takes the device, which the unit in `deploy/` hides.
        let by_device = || {
            let quota = quotactl_get(kind, device_of(folder)?.as_str(), id as i32).ok()?;
            Some([quota.blocks_soft_limit()?, quota.blocks_hard_limit()?, quota.occupied_space()?])
        };
        let [soft_kib, hard_kib, used] =
            by_descriptor(folder, kind as i32, id).or_else(by_device)?;
        // A soft limit turns hard after its grace.
        let allowed =
            [soft_kib, hard_kib].into_iter().filter(|it| *it > 0).min()?.saturating_mul(1024);
        Some([allowed.saturating_sub(used), allowed])
    })
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps quotactl_fd")]
fn by_descriptor(folder: &Path, kind: i32, id: u32) -> Option<[u64; 3]> {
    use std::os::fd::AsRawFd;

    use nix::libc::{Q_GETQUOTA, QCMD, SYS_quotactl_fd, syscall};

    // The kernel's `if_dqblk`, which begins with the two limits and the bytes in use.
    let (folder, mut quota) = (std::fs::File::open(folder).ok()?, [0_u64; 9]);
    let command = QCMD(Q_GETQUOTA, kind);
    // SAFETY: the descriptor is open, and the kernel writes no more than the 72 bytes of `quota`.
    let result =
        unsafe { syscall(SYS_quotactl_fd, folder.as_raw_fd(), command, id, quota.as_mut_ptr()) };
    let [hard_kib, soft_kib, used, ..] = quota;
    (result == 0).then_some([soft_kib, hard_kib, used])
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
