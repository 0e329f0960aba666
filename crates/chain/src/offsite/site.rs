//! What a place lies on, as far as this machine can see. Two places that share any of it are one copy.
//!
//! Names say little: one server has many, and each subvolume or dataset of a file system has its own `st_dev`. So a
//! server is known by its resolved addresses, and a folder by its mount and what lies beneath that.

use std::{
    collections::BTreeSet,
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

/// Everything whose loss would take a place with it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Site(BTreeSet<Support>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Support {
    /// The number of a file system, or of a subvolume.
    FileSystem(u64),
    /// A disk or a volume, by the kernel's name for it.
    Disk(String),
    /// A pool of ZFS.
    Pool(String),
    /// Another machine, on whichever port.
    Host(IpAddr),
    /// A port of this machine. Each may be a tunnel to a server of its own.
    Port(u16),
}

impl Site {
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    /// Of a server with these addresses. It calls none of them.
    pub(crate) fn of_server(addresses: &[SocketAddr]) -> Self {
        Self(addresses.iter().map(|it| server(*it, is_of_this_machine)).collect())
    }

    /// Blocks on the folder's disk.
    pub(crate) fn of_folder(path: &Path) -> io::Result<Self> {
        let folder = fs::File::open(path)?;
        let mut supports = BTreeSet::from([Support::FileSystem(folder.metadata()?.dev())]);
        if let Some(line) = line_of_mount(&folder)? {
            let mount = Mount::parse(&line).ok_or(io::ErrorKind::InvalidData)?;
            supports.extend(mount.supports(Path::new("/sys")));
            supports.extend(mount.addresses().iter().map(|it| server(*it, is_of_this_machine)));
            // A container cannot see its own upper layer.
            let upper = mount.option("upperdir").map(Path::new).filter(|it| *it != path);
            supports.extend(upper.into_iter().flat_map(Self::of_folder).flat_map(|it| it.0));
        }
        Ok(Self(supports))
    }

    /// The disk of a node's `blocks`, and the system's. That is where a folder lies whose own disk is not mounted.
    pub(crate) fn of_node(blocks: &Path) -> Self {
        // In a container, the last is mounted from the system's disk.
        let paths = [blocks, Path::new("/"), Path::new("/etc/hosts")];
        Self(paths.into_iter().flat_map(Self::of_folder).flat_map(|it| it.0).collect())
    }
}

fn server(address: SocketAddr, is_of_this_machine: impl Fn(SocketAddr) -> bool) -> Support {
    let ip = address.ip().to_canonical();
    if !(ip.is_loopback() || ip.is_unspecified() || is_of_this_machine((ip, address.port()).into()))
    {
        return Support::Host(ip);
    }
    // One server answers both `http` and `https`.
    Support::Port(if address.port() == 80 { 443 } else { address.port() })
}

/// Asks the kernel from which address it would send there. Nothing is sent.
fn is_of_this_machine(address: SocketAddr) -> bool {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = UdpSocket::bind((any, 0)).and_then(|it| it.connect(address).and(it.local_addr()));
    source.is_ok_and(|it| it.ip() == address.ip())
}

/// The kernel's line on the mount of `folder`. `None` on a system that lists none.
fn line_of_mount(folder: &fs::File) -> io::Result<Option<String>> {
    let about = match fs::read_to_string(format!("/proc/self/fdinfo/{}", folder.as_raw_fd())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        about => about?,
    };
    let id = about.lines().find_map(|it| it.strip_prefix("mnt_id:")).map(str::trim);
    let mounts = fs::read("/proc/self/mountinfo")?;
    let mounts = String::from_utf8_lossy(&mounts);
    Ok(mounts.lines().find(|it| it.split(' ').next() == id).map(str::to_owned))
}

/// A line of `mountinfo`.
struct Mount<'a> {
    /// That of the whole file system, also for a subvolume.
    device: (u32, u32),
    kind: &'a str,
    source: &'a str,
    options: &'a str,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let (mount, file_system) = line.split_once(" - ")?;
        let (major, minor) = mount.split(' ').nth(2)?.split_once(':')?;
        let mut fields = file_system.split(' ');
        Some(Self {
            device: (major.parse().ok()?, minor.parse().ok()?),
            kind: fields.next()?,
            source: fields.next()?,
            options: fields.next()?,
        })
    }

    fn option(&self, name: &str) -> Option<&'a str> {
        self.options.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))
    }

    /// What it lies on in this machine, which the kernel describes under `sys`.
    fn supports(&self, sys: &Path) -> BTreeSet<Support> {
        let (major, minor) = self.device;
        let mut found = BTreeSet::from([Support::FileSystem(rustix::fs::makedev(major, minor))]);
        let mut devices = vec![sys.join(format!("dev/block/{major}:{minor}"))];
        match self.kind {
            "zfs" => found.extend(self.source.split('/').next().map(|it| Support::Pool(it.into()))),
            "btrfs" => devices.extend(devices_of_btrfs(sys, self.source)),
            _ => {}
        }
        while let Some(device) = devices.pop() {
            let Ok(device) = device.canonicalize() else { continue };
            let name = device.file_name().unwrap_or_default().to_string_lossy();
            if found.insert(Support::Disk(name.into())) {
                // A partition lies on its disk, and a volume of LVM or RAID on its members.
                devices.extend(device.join("partition").exists().then(|| device.join("..")));
                devices.extend(entries(&device.join("slaves")));
            }
        }
        found
    }

    /// Those of its server, if it has one.
    fn addresses(&self) -> Vec<SocketAddr> {
        let port = self.option("port").and_then(|it| it.parse().ok()).unwrap_or(0);
        if let Some(ip) = self.option("addr").and_then(|it| it.parse::<IpAddr>().ok()) {
            return vec![(ip, port).into()];
        }
        let host = self.source.split_once(':').filter(|_| self.kind == "fuse.sshfs");
        let host = host.and_then(|it| it.0.rsplit('@').next());
        // The name may be one that only ssh knows.
        host.into_iter().flat_map(|it| (it, port).to_socket_addrs()).flatten().collect()
    }
}

/// All devices of the btrfs that was mounted from `source`, such as `/dev/sda2` or `/dev/mapper/data`.
fn devices_of_btrfs(sys: &Path, source: &str) -> Vec<PathBuf> {
    let name = source.rsplit('/').next().unwrap_or(source);
    let is_source = |device: &PathBuf| {
        device.ends_with(name)
            || fs::read_to_string(device.join("dm/name")).is_ok_and(|it| it.trim() == name)
    };
    let mut all = entries(&sys.join("fs/btrfs")).into_iter().map(|it| entries(&it.join("devices")));
    all.find(|devices| devices.iter().any(is_source)).unwrap_or_default()
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Three disks. The second has a volume of LVM, and a part of a btrfs whose other part is on the third.
    fn sys() -> tempfile::TempDir {
        let sys = tempfile::tempdir().unwrap();
        let link = |from: &str, device: &str| {
            let (from, to) = (sys.path().join(from), sys.path().join("devices").join(device));
            fs::create_dir_all(from.parent().unwrap()).and(fs::create_dir_all(&to)).unwrap();
            symlink(&to, from).unwrap();
            if device.contains('/') {
                fs::write(to.join("partition"), "").unwrap();
            }
        };
        link("dev/block/8:1", "sda/sda1");
        link("dev/block/8:2", "sda/sda2");
        link("dev/block/8:17", "sdb/sdb1");
        link("dev/block/253:0", "dm-0");
        link("devices/dm-0/slaves/sdb2", "sdb/sdb2");
        link("fs/btrfs/uuid/devices/sdb3", "sdb/sdb3");
        link("fs/btrfs/uuid/devices/sdc", "sdc");
        sys
    }

    #[test]
    fn folders_are_one_copy_if_they_share_a_file_system_a_disk_a_pool_or_a_server() {
        let sys = sys();
        let site = |(device, rest): (&str, &str)| {
            let line = format!("40 1 {device} / /mnt rw shared:1 - {rest}");
            let mount = Mount::parse(&line).unwrap();
            let servers = mount.addresses().into_iter().map(|it| server(it, |_| false));
            Site(mount.supports(sys.path()).into_iter().chain(servers).collect())
        };
        let groups: [&[_]; 7] = [
            &[("8:1", "ext4 /dev/sda1 rw"), ("8:2", "xfs /dev/sda2 rw")],
            &[
                ("8:17", "ext4 /dev/sdb1 rw"),
                ("253:0", "ext4 /dev/mapper/data rw"),
                ("0:40", "btrfs /dev/sdc rw,subvol=/srv"),
                ("0:40", "btrfs /dev/sdc rw,subvol=/var"),
            ],
            &[("0:41", "btrfs /dev/unseen rw,subvol=/a"), ("0:41", "btrfs /dev/unseen rw")],
            &[("0:50", "zfs tank/a rw"), ("0:51", "zfs tank/b/c rw"), ("0:52", "zfs tank rw")],
            &[("0:53", "zfs other/a rw")],
            &[
                ("0:60", "nfs4 nas:/a rw,clientaddr=192.0.2.9,addr=192.0.2.1"),
                ("0:61", "cifs //files/b rw,addr=192.0.2.1"),
                ("0:62", "fuse.sshfs me@192.0.2.1:/c rw"),
            ],
            &[("0:63", "nfs4 other:/a rw,clientaddr=192.0.2.9,addr=192.0.2.2")],
        ];
        assert_groups(&groups, site);
    }

    #[test]
    fn servers_are_one_copy_if_they_share_an_address() {
        let is_own = |it: SocketAddr| it.ip() == IpAddr::from([192, 0, 2, 9]);
        let site = |it: &str| Site([server(it.parse().unwrap(), is_own)].into());
        let groups: [&[_]; 5] = [
            &["192.0.2.1:80", "192.0.2.1:443", "192.0.2.1:9000", "[::ffff:192.0.2.1]:443"],
            &["192.0.2.2:443"],
            &["127.0.0.1:9000", "127.0.0.2:9000", "[::1]:9000", "0.0.0.0:9000", "192.0.2.9:9000"],
            &["127.0.0.1:9001"],
            &["127.0.0.1:80", "127.0.0.1:443"],
        ];
        assert_groups(&groups, site);
    }

    fn assert_groups<T: Copy + std::fmt::Debug>(groups: &[&[T]], site: impl Fn(T) -> Site) {
        let all =
            || (0..).zip(groups).flat_map(|(group, it)| it.iter().map(move |it| (group, *it)));
        for (one, other) in all().flat_map(|one| all().map(move |other| (one, other))) {
            assert_eq!(site(one.1).overlaps(&site(other.1)), one.0 == other.0, "{one:?} {other:?}");
        }
    }

    #[test]
    fn a_real_folder_is_looked_up_in_the_kernels_list() {
        let folder = tempfile::tempdir().unwrap();
        let line = line_of_mount(&fs::File::open("/proc").unwrap()).unwrap().unwrap();
        assert_eq!(Mount::parse(&line).unwrap().kind, "proc");
        let own = Site::of_node(folder.path());
        assert!(own.overlaps(&Site::of_folder(folder.path().parent().unwrap()).unwrap()));
        assert!(!own.overlaps(&Site::of_folder(Path::new("/proc")).unwrap()));
    }
}
