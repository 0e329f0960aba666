//! A validator that may open few files, and a stranger that wants them all.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{net::TcpSocket, runtime::Runtime};

use crate::{
    shell::{Shell, eventually},
    slow_disk::start_with,
};

const LIMIT_FILES: &str = "#include <sys/resource.h>
__attribute__((constructor)) static void limit(void) { setrlimit(RLIMIT_NOFILE, &(struct rlimit){512, 512}); }";

/// The engine's runtime finds no file left, as on a follower that is at its limit when it joins the set.
const NO_FILE_FOR_CONSENSUS: &str = r#"
    #include <errno.h>
    #include <string.h>
    #include <sys/prctl.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int epoll_create1(int flags) {
        char thread[16] = {0};
        prctl(PR_GET_NAME, thread);
        if (strcmp(thread, "consensus")) return syscall(SYS_epoll_create1, flags);
        errno = EMFILE;
        return -1;
    }"#;

#[test]
fn a_node_with_no_file_left_for_consensus_says_so_and_does_not_panic() {
    let mut shell = Shell::with_testnet("");
    let node = start_with(&mut shell, NO_FILE_FOR_CONSENSUS, "net/node0", "");
    assert_eq!(node.wait().code(), Some(1));
    let log = shell.read("net/node0.log");
    assert!(!log.contains("panicked"), "{log}");
    assert!(log.lines().last().unwrap().contains("raise the limit"), "{log}");
}

#[test]
fn idle_connections_to_every_port_do_not_end_a_validator() {
    let own = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: own.maximum, ..own }).unwrap();
    let mut shell = Shell::with_testnet("");
    // With one validator down, no block is final without this one's vote.
    let _others = [1, 2].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let _node = start_with(&mut shell, LIMIT_FILES, "net/node0", "");
    shell.await_status("net/node0", |status| status["voting"] == true);
    let height = || shell.get(1, "/v1/status").1["height"].as_u64().unwrap_or(0);

    let runtime = Runtime::new().unwrap();
    let connect = |port: u16| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        runtime.block_on(socket.connect(([127, 0, 0, 1], shell.base_port + port).into())).ok()
    };
    let _idle = [2, 1, 0].map(|port| Vec::from_iter((0..520).filter_map(|_| connect(port))));
    let before = height();
    eventually(|| height() >= before + 4);
    assert_eq!(shell.get(0, "/v1/status").0, 200);
    assert!(!shell.read("net/node0.log").contains("Too many open files"));
}

/// While `shortage` exists, no file opens and no connection is accepted. Too many tries at that make `spun`.
const SHORTAGE: &str = r#"
    #include <errno.h>
    #include <sys/stat.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int open64(const char *path, int flags, int mode) {
        return access("shortage", F_OK) ? syscall(SYS_openat, -100, path, flags, mode) : (errno = ENFILE, -1);
    }
    int accept4(int socket, void *address, void *length, int flags) {
        static int tries;
        if (access("shortage", F_OK)) return syscall(SYS_accept4, socket, address, length, flags);
        if (++tries == 10000) mkdir("spun", 0700);
        return errno = ENFILE, -1;
    }"#;

#[test]
fn a_passing_shortage_of_descriptors_neither_ends_a_validator_nor_makes_it_spin() {
    outlasts(SHORTAGE);
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the node has ended")]
fn a_validator_outlasts_a_disk_whose_syncs_fail() {
    outlasts(
        r#"#include <errno.h>
        #include <unistd.h>
        int fsync(int file) { return access("shortage", F_OK) ? 0 : (errno = EIO, -1); }
        int fdatasync(int file) { return fsync(file); }"#,
    );
}

#[test]
fn a_validator_outlasts_a_disk_that_refuses_new_files() {
    outlasts(&SHORTAGE.replace("ENFILE", "EIO"));
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the node has ended")]
fn a_validator_outlasts_a_disk_that_refuses_blocks_for_a_minute() {
    const NO_BLOCKS: &str = r#"
        #include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, int mode) {
            if (flags & 3 && strstr(path, ".blocks-v1") && !access("shortage", F_OK)) return errno = EACCES, -1;
            return syscall(SYS_openat, -100, path, flags, mode);
        }"#;
    outlasts_for(60, NO_BLOCKS);
}

fn outlasts(fault: &str) {
    outlasts_for(6, fault);
}

fn outlasts_for(blocks: u64, fault: &str) {
    let mut shell = Shell::with_testnet("--epoch-blocks 4");
    let [_one, _two, three] =
        [1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let mut node = start_with(&mut shell, fault, "net/node0", "");
    shell.await_status("net/node0", |it| it["voting"] == true && it["quorum_margin"] == 1);
    let height = || shell.get(1, "/v1/status").1["height"].as_u64().unwrap_or(0);
    let mut await_blocks = |blocks| {
        let goal = height() + blocks;
        eventually(|| height() >= goal || !node.is_running());
        assert!(node.is_running(), "the node has ended");
        assert!(!shell.path("spun").exists());
    };
    shell.write("shortage", "");
    let _caller = std::net::TcpStream::connect(("127.0.0.1", shell.base_port + 1)).unwrap();
    await_blocks(blocks);
    std::fs::remove_file(shell.path("shortage")).unwrap();
    drop(three);
    await_blocks(6);
}

#[test]
fn a_validator_outlasts_a_disk_that_refuses_new_names_too() {
    const RENAME: &str = r#"
        #include <stdio.h>
        int rename(const char *from, const char *to) {
            if (!access("shortage", F_OK)) return errno = EIO, -1;
            return renameat(-100, from, -100, to);
        }"#;
    // Any other file would hold the vote up before it reaches its log.
    let ends =
        SHORTAGE.replace("return access(", "return !__builtin_strstr(path, \".to-\") || access(");
    outlasts(&(ends.replace("ENFILE", "EIO") + RENAME));
}

#[test]
fn a_start_that_runs_out_of_threads_says_so_wherever_that_happens() {
    const FEW_THREADS: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <stdlib.h>
        int pthread_create(void *thread, void *options, void *main, void *argument) {
            static _Atomic int started;
            int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
            return started++ < atoi(getenv("THREADS")) ? real(thread, options, main, argument) : EAGAIN;
        }"#;
    let mut shell = Shell::with_testnet("");
    crate::slow_disk::preload(&mut shell, FEW_THREADS);
    shell.variables.push(("TOKIO_WORKER_THREADS", "1".into()));
    for threads in 0..12 {
        shell.variables.push(("THREADS", threads.to_string()));
        let (status, log) = (shell.start_node("net/node0", "").wait(), shell.read("net/node0.log"));
        let says_so = log.contains("error: cannot start a thread") && !log.contains("panicked");
        assert!(status.code() == Some(1) && says_so, "with {threads}: {log}");
    }
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the node has ended")]
fn a_validator_outlasts_a_system_that_refuses_new_threads() {
    const NO_THREADS: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <errno.h>
        #include <unistd.h>
        int pthread_create(void *thread, void *options, void *main, void *argument) {
            int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
            return access("shortage", F_OK) ? real(thread, options, main, argument) : EAGAIN;
        }"#;
    outlasts(NO_THREADS);
}

/// A node does that only at its first seal, which is minutes away. This command writes a state the same way.
#[test]
fn a_file_of_the_state_gets_its_name_although_the_disk_refuses_that_at_first() {
    const EVERY_OTHER: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/stat.h>
        int rename(const char *from, const char *to) {
            static __thread int tries;
            if (strstr(from, ".draft") && ++tries % 2) return mkdir("refused", 0700), errno = EIO, -1;
            return renameat(-100, from, -100, to);
        }"#;
    let mut shell = Shell::new();
    crate::slow_disk::preload(&mut shell, EVERY_OTHER);
    shell.ok("testnet net --validators 4 --accounts 300");
    assert!(shell.path("refused").exists());
}
