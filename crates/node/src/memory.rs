//! How much memory the machine allows this process.

/// The memory that this process may use, in bytes, where Linux tells it: the machine's, or the
/// limit of its container or service if that is less.
pub fn limit() -> Option<u64> {
    limit_from(|path| std::fs::read_to_string(path).ok())
}

fn limit_from(read: impl Fn(&str) -> Option<String>) -> Option<u64> {
    let (info, groups) = (read("/proc/meminfo")?, read("/proc/self/cgroup").unwrap_or_default());
    let total = info.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let mut least = total.split_whitespace().next()?.parse::<u64>().ok()?.checked_mul(1024)?;
    for line in groups.lines() {
        let (mount, files, group): (_, &[&str], _) = match line.splitn(3, ':').collect::<Vec<_>>()[..]
        {
            [_, "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"], group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
            _ => continue,
        };
        for group in std::path::Path::new(group).ancestors().filter_map(|it| it.to_str()) {
            let folder = format!("{mount}{}", group.trim_end_matches('/'));
            let limit = |file| read(&format!("{folder}/{file}"))?.trim().parse().ok();
            least = files.iter().filter_map(limit).fold(least, u64::min);
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_the_least_of_the_machines_and_of_every_enclosing_group() {
        let memory = |groups: &str, limit_file: &str| {
            limit_from(|path| match path {
                "/proc/meminfo" => Some("MemTotal:  8 kB\n".into()),
                "/proc/self/cgroup" => Some(groups.into()),
                path if path == limit_file => Some("4096\n".into()),
                _ => Some("max\n".into()),
            })
        };
        assert_eq!(memory("0::/a/b\n", "/sys/fs/cgroup/c/memory.max"), Some(8192));
        assert_eq!(memory("0::/a/b\n", "/sys/fs/cgroup/a/memory.max"), Some(4096));
        assert_eq!(memory("0::/\n", "/sys/fs/cgroup/memory.max"), Some(4096));
        assert_eq!(memory("0::/a/b\n", "/sys/fs/cgroup/a/b/memory.high"), Some(4096));
        let old = "/sys/fs/cgroup/memory/memory.limit_in_bytes";
        assert_eq!(memory("4:memory:/docker/1f\n0::/\n", old), Some(4096));
    }
}
