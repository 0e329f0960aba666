//! `kestrel init`, cut short at each of its steps.

use std::fs;

use kestrel_ledger::Address;

use crate::{shell::Shell, slow_disk::preload, testnet::records};

#[test]
fn a_founder_has_a_home_only_once_its_accounts_are_on_the_disk() {
    let mut shell = Shell::new();
    shell.write("accounts", records([(Address([7; 32]), 77)]));
    for node in 1..=4 {
        shell.ok(&format!("keygen k{node}"));
        let addresses = format!("--mesh-address 127.0.0.1:{node} --state-address 127.0.0.2:{node}");
        let candidate = shell.ok(&format!("validator candidate --key k{node} {addresses}"));
        shell.write(&format!("c{node}"), candidate);
    }
    let rules = format!("--governor {} --threshold 1", shell.ok("keygen governor"));
    let genesis =
        shell.ok(&format!("genesis c1 c2 c3 c4 --accounts-file accounts --total 77 {rules}"));
    shell.write("genesis", genesis);

    // The state may have a disk of its own, and is then neither put elsewhere nor overwritten.
    fs::create_dir(shell.path("disk")).unwrap();
    for (home, is_made) in [("first", true), ("second", false)] {
        fs::create_dir_all(shell.path(home).join("data")).unwrap();
        std::os::unix::fs::symlink(shell.path("disk"), shell.path(home).join("data/state"))
            .unwrap();
        let init =
            format!("init --home {home} --genesis genesis --key k1 --accounts-file accounts");
        assert_eq!(shell.output(&init).status.success(), is_made);
        assert!(shell.ok("db verify --home first").contains("accounts  1\n"));
        assert!(shell.path("first/data/state").is_symlink());
    }

    preload(&mut shell, include_str!("init_cut.c"));
    let init = "init --home home --genesis genesis --key k1 --accounts-file accounts";
    for step in 1.. {
        let _ = fs::remove_dir_all(shell.path("home"));
        shell.write("steps", "");
        let status = shell.command(init).env("KILL_AT", step.to_string()).output().unwrap().status;
        let has = |name| shell.path("home").join(name).exists();
        assert!(has("data/state") || !has("config.toml"), "killed at step {step}");
        if status.code().is_some() {
            assert!(status.success() && step > 1);
            break;
        }
    }

    let steps = shell.read("steps");
    let mut steps = steps.lines();
    for (call, path) in [
        ("rename", "home/data/state"),
        ("sync", "home/data"),
        ("sync", "home"),
        ("rename", "home/config.toml"),
        ("sync", "home"),
    ] {
        assert!(steps.any(|it| it.starts_with(call) && it.ends_with(path)), "no {call} of {path}");
    }
}
