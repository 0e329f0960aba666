//! Releases and protocols. The one binary plays both releases; `scenarios/upgrade.toml` has two.

use rustix::process::Signal;
use serde_json::json;

use crate::runbook::{OLD_BUILD, await_log, await_margin, network_of};

const VERSION: &str = env!("CARGO_PKG_VERSION");

#[test]
fn a_chain_is_upgraded_and_switched_as_the_runbook_says() {
    let (mut shell, mut machines) = network_of(false, 7, 1);
    let version = format!("kestrel {VERSION} (protocols 1 to 3, commit ");
    assert!(shell.ok("--version").starts_with(&version));
    let status = shell.get(0, "/v1/status").1;
    assert_eq!(
        json!([status["version"], status["protocols"], status["protocol"]]),
        json!([format!("{VERSION}-earlier"), [1, 2], 2])
    );
    assert!(
        shell.text(0, "GET", "/metrics").1.contains(&format!(",version=\"{VERSION}-earlier\"}} 1"))
    );

    let switch = |protocol, epoch| {
        let governors = "--home net/node0 --key alice.key --key bob.key";
        format!("validator switch --protocol {protocol} --epoch {epoch} {governors}")
    };
    for machine in &mut machines[..5] {
        machine.follow(&mut shell, "Upgrade", &[]);
    }
    machines[4].follow(&mut shell, "Roll back", &[]);
    await_margin(&shell, [0], 2);
    assert_eq!(shell.ok("validator list --ask --home net/node4").matches("-earlier").count(), 3);
    let client = kestrel_client::Client::new(&shell.api(0)).unwrap();
    let early = tokio::runtime::Runtime::new().unwrap().block_on(client.submit_bundles(&[]));
    assert!(early.unwrap_err().to_string().contains("need protocol 3"));
    shell.fails(&switch(3, 1000), "only 4 validators are ready for that protocol, and 5 must be");
    shell.fails(&format!("{} --force", switch(3, 1000)), "are ready");
    shell.fails(&switch(4, 1000), "cannot switch");
    shell.fails(&switch(3, 0), "has begun");

    // Validator 6 stays too old, and so does the follower, which is away at the switch.
    machines[4].follow(&mut shell, "Upgrade", &[]);
    machines[5].follow(&mut shell, "Upgrade", &[]);
    shell.ok(&switch(3, 1000));
    await_log(&shell, 6, "the chain switches to protocol 3 at height 6000");
    assert!(shell.ok("status --home net/node6").contains("3 from epoch 1000, UPGRADE THIS NODE"));
    let said = shell.ok(&switch(2, 1000));
    assert!(said.ends_with("final; the switch is called off, and protocol 2 stays"), "{said}");
    shell.await_status("net/node6", |status| status["next_switch"].is_null());
    assert!(machines[7].process().stop(Signal::TERM).success());

    let epoch = (shell.validators(0)["epoch"].as_u64().unwrap() + 3).to_string();
    machines[0].follow(
        &mut shell,
        "Switch to the next protocol",
        &[("PROTOCOL", "3"), ("EPOCH", &epoch)],
    );
    assert_eq!(machines[6].process().wait().code(), Some(1));
    await_log(&shell, 6, "error: the chain has switched to protocol 3");
    let friend = shell.ok("keygen friend.key");
    shell.ok(&format!("send --home net/node1 --key net/spenders/0.key --to {friend} --amount 5"));
    assert_eq!(shell.get(1, "/v1/status").1["protocol"], 3);

    machines[7].restart(&mut shell);
    await_log(&shell, 7, "the chain is at protocol 3: upgrade this node");
    await_log(
        &shell,
        1,
        &format!("runs {VERSION}-earlier (protocols 1 to 2) and this node {VERSION} "),
    );
    assert_eq!(shell.get(7, &format!("/v1/accounts/{friend}")).0, 503);
    assert_eq!(shell.read("net/node7.log").matches("protocol mismatch").count(), 1);

    // There is no way back, but the attempt harms nothing. Those that stayed behind need only the release.
    assert!(machines[5].process().stop(Signal::TERM).success());
    assert!(shell.path("net/node5/data/chain/needs-protocol-3").exists());
    shell.variables.push((OLD_BUILD.0, OLD_BUILD.1.into()));
    assert_eq!(shell.start_node("net/node5", "").wait().code(), Some(1));
    await_log(&shell, 5, "error: the chain has switched to protocol 3");
    shell.variables.clear();
    for machine in &mut machines[5..] {
        machine.has_next_build = true;
        machine.restart(&mut shell);
    }
    await_margin(&shell, 0..8, 2);
    assert!(shell.ok(&format!("balance {friend} --home net/node7")).contains('5'));
}
