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
