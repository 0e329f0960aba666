//! A node whose disk fails repairs its data, stops, or says that it has fallen behind.

use rustix::{io::Errno, process::Signal};
use serde_json::Value;

use crate::{
    load::Load,
    shell::{Running, Shell, eventually},
    slow_disk::{Gate, start_gated, start_with},
};

const HOME: &str = "net/node0";

/// Four validators under load. The disk of node 0 has not failed yet.
fn network() -> (Shell, Running, [Running; 3], Load) {
    let mut shell = Shell::new();
    let port = shell.base_port;
    shell.ok(&format!("testnet net --validators 4 --accounts 50000 --base-port {port}"));
    let node = start_gated(&mut shell, HOME, "");
    let peers = [1, 2, 3].map(|n| shell.start_node(&format!("net/node{n}"), ""));
    let load = Load::start(&shell, 1, 150);
    shell.await_status(HOME, |status| is_on_duty(status) && status["height"].as_u64() > Some(0));
    (shell, node, peers, load)
}

fn is_on_duty(status: &Value) -> bool {
    status["voting"] == true && status["ready"] == true
}

fn fail_with(shell: &Shell, errno: Errno) {
    shell.write("errno", errno.raw_os_error().to_string());
}

/// Returns the node's log, once it has fetched what the sector held.
fn lose_a_sector_to(errno: Errno) -> String {
    let (shell, _node, _peers, _load) = network();
    fail_with(&shell, errno);
    shell.await_status(HOME, |status| status["fill_bytes"] != 0 || status["complete"] == false);
    let tip = shell.get(1, "/v1/status").1["height"].as_u64().unwrap();
    shell.await_status(HOME, |status| {
        is_on_duty(status) && status["complete"] == true && status["height"].as_u64() > Some(tip)
    });
    eventually(|| shell.read("net/node0.log").contains("damaged"));
    shell.read("net/node0.log")
}

#[test]
fn a_sector_with_a_medium_error_is_fetched_again() {
    lose_a_sector_to(Errno::NODATA);
}

#[test]
fn any_other_error_that_lasts_counts_as_damage_and_the_log_names_the_file() {
    let log = lose_a_sector_to(Errno::TIMEDOUT);
    assert!(log.lines().any(|line| line.contains("damaged") && line.contains(".run")), "{log}");
}

/// It can take its blocks' paths from peers for a while. It must never stand still in silence.
#[test]
fn a_node_whose_reads_hang_follows_the_chain_or_says_that_it_does_not() {
    let (shell, _node, _peers, _load) = network();
    let gate = Gate::on_reads(&shell);
    let status = |node| shell.get(node, "/v1/status").1;
    let goal = status(1)["height"].as_u64().unwrap() + 20;
    eventually(|| {
        let status = status(0);
        let says_so = status["voting"] == false && status["ready"] == false;
        status["height"].as_u64() > Some(goal) || (status["behind_ms"].is_u64() && says_so)
    });
    drop(gate);
    shell.await_status(HOME, |status| is_on_duty(status) && status["behind_ms"].is_null());
}

#[test]
fn a_node_whose_writes_hang_says_that_it_does_not_follow_the_chain() {
    let (shell, _node, _peers, _load) = network();
    let gate = Gate::on_writes(&shell);
    let status = || shell.get(0, "/v1/status").1;
    eventually(|| status()["behind_ms"].is_u64());
    assert_eq!((&status()["voting"], &status()["ready"]), (&false.into(), &false.into()));
    let (code, refusal) = shell.get(0, "/health/ready");
    assert!(code == 503 && refusal.to_string().contains("has not followed"), "{refusal}");
    drop(gate);
    shell.await_status(HOME, |status| is_on_duty(status) && status["behind_ms"].is_null());
}

/// A library by which so many MiB are left of a quota of 1,000.
pub fn quota_with_room(mebibytes: u32) -> String {
    format!(
        "#include <sys/quota.h>
        int quotactl(int command, const char *device, int id, char *out) {{
            struct dqblk quota = {{.dqb_bhardlimit = 1000 << 10, .dqb_valid = QIF_ALL}};
            quota.dqb_curspace = (1000 - {mebibytes}) << 20;
            return *(struct dqblk *)out = quota, 0;
        }}"
    )
}

#[test]
fn a_node_warns_before_its_quota_is_used_up() {
    let mut shell = Shell::with_testnet("");
    let _node = start_with(&mut shell, &quota_with_room(50), HOME, "");
    eventually(|| shell.read("net/node0.log").contains("or the node stops free_mb=52 "));
}

/// The shipped unit hides the device, and refuses the call that takes one.
#[test]
fn a_node_reads_its_quota_by_the_one_call_that_its_unit_allows() {
    const BY_DESCRIPTOR: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <sys/quota.h>
        #include <sys/syscall.h>
        long syscall(long number, long a, long b, long c, long d, long e, long f) {
            static long (*real)(long, ...);
            if (!real) real = dlsym(RTLD_NEXT, "syscall");
            if (number != SYS_quotactl_fd || (int)b != QCMD(Q_GETQUOTA, USRQUOTA)) return real(number, a, b, c, d, e, f);
            *(struct dqblk *)d = (struct dqblk){.dqb_bhardlimit = 1000 << 10, .dqb_curspace = 950 << 20};
            return 0;
        }"#;
    let mut shell = Shell::with_testnet("");
    let _node = start_with(&mut shell, BY_DESCRIPTOR, HOME, "");
    eventually(|| shell.read("net/node0.log").contains("or the node stops free_mb=52 "));
    let unit = include_str!("../../../../deploy/kestrel.service");
    assert!(
        unit.split_once("~@privileged").unwrap().1.contains("\nSystemCallFilter=quotactl_fd\n")
    );
}

#[test]
fn a_node_whose_disk_refuses_the_mark_of_a_violation_ends_only_once_it_has_made_it() {
    const REFUSE: &str = r#"
        #include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, int mode) {
            if (strstr(path, "safety-violation") && access("recovered", F_OK)) return errno = EROFS, -1;
            return syscall(SYS_openat, -100, path, flags, mode);
        }"#;
    let mut shell = Shell::with_testnet("--followers 1 --seed twice");
    let validators = [0, 1, 2, 3].map(|it| shell.start_node(&format!("net/node{it}"), ""));
    let mut follower = start_with(&mut shell, REFUSE, "net/node4", "");
    shell.await_status("net/node4", |it| it["height"].as_u64() > Some(0));
    // It would give them its blocks back.
    follower.signal(Signal::STOP);
    drop(validators);
    // The same keys begin the same chain once more.
    let port = shell.base_port;
    shell.ok(&format!(
        "testnet fork --validators 4 --followers 1 --accounts 300 --seed twice --base-port {port}"
    ));
    let _validators = [0, 1, 2, 3].map(|it| shell.start_node(&format!("fork/node{it}"), ""));
    let theirs = kestrel_chain::BlockFolder::open(&shell.path("net/node4/data/chain")).unwrap();
    shell.await_status("fork/node0", |it| it["height"].as_u64() > Some(theirs.height() + 3));
    follower.signal(Signal::CONT);
    let refusals = || shell.read("net/node4.log").matches("cannot mark the violation").count();
    eventually(|| refusals() >= 5 || !follower.is_running());
    assert!(follower.is_running(), "its next start would serve the other history");
    assert!(std::net::TcpStream::connect(("127.0.0.1", shell.base_port + 12)).is_err());
    shell.write("recovered", "");
    assert_eq!(follower.wait().code(), Some(3));
    assert_eq!(shell.start_node("net/node4", "").wait().code(), Some(3));
    assert!(shell.read("net/node4.log").contains("stays down"));
}
