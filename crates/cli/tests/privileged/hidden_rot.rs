//! Rot under the page cache of a real file system that has no direct reads.

use std::{fs, os::unix::fs::FileExt, process::Command};

use crate::{full_disk::SmallDisk, shell::Shell};

/// An ext4 with `data=journal`, in the file `disk.image`.
fn mount(shell: &Shell) -> Option<SmallDisk> {
    let script = r#"mkfs.ext4 -q -b 4096 "$0.image" 64m >/dev/null && mount -o loop,data=journal "$0.image" "$0""#;
    SmallDisk::mount_by(&shell.path("disk"), &["--mount"], script)
}

pub fn can_mount() -> bool {
    mount(&Shell::new()).is_some()
}

pub fn without_direct_reads_a_check_finds_hidden_rot_and_saves_the_cached_copy() {
    let shell = Shell::with_testnet("--copy-state");
    let disk = mount(&shell).unwrap();
    let (old, state) = (shell.path("net/node0/data/state"), disk.path.join("state"));
    assert!(Command::new("mv").args([&old, &state]).status().unwrap().success());
    std::os::unix::fs::symlink(&state, old).unwrap();
    rustix::fs::syncfs(fs::File::open(&state).unwrap()).unwrap();
    shell.ok("db verify --home net/node0");

    let mut files = fs::read_dir(state).unwrap().map(|it| it.unwrap().path());
    let run = files.find(|it| it.extension().is_some_and(|it| it == "run")).unwrap();
    let (run, image) = (fs::read(run).unwrap(), fs::read(shell.path("disk.image")).unwrap());
    let device = fs::File::options().write(true).open(shell.path("disk.image")).unwrap();
    for (number, _) in (0..).zip(image.chunks(4096)).filter(|it| *it.1 == run[..4096]) {
        device.write_all_at(&[!run[100]], number * 4096 + 100).unwrap();
    }

    assert!(!shell.output("db verify --home net/node0").status.success(), "it found no rot");
    let report = shell.ok("db verify --home net/node0");
    assert!(report.contains("accounts  300\nholes     0\n"), "{report}");
}
