//! The setting `archive`, and blocks on demand, on real processes. `kestrel-chain` tests the deleting, which takes
//! thousands of blocks.

use std::{
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
};

use crate::{
    fleet::Fleet,
    shell::{Shell, eventually},
};

#[test]
fn a_joiner_with_its_fill_off_serves_old_blocks_and_a_stream_and_hung_archives_stop_no_block() {
    let (mut fleet, hung) =
        (Fleet::new(4, 1, "--accounts 300"), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}/blocks", hung.local_addr().unwrap());
    fleet.shell.write("s3", "id:secret\n");
    fs::set_permissions(fleet.shell.path("s3"), Permissions::from_mode(0o600)).unwrap();
    let archive = format!("[{{ url = \"{url}\", credentials = \"../../s3\" }}]");
    (0..5).for_each(|node| fleet.set(node, "archive", Some(&archive)));
    fleet.start(0..4);
    eventually(|| fleet.height(0) >= 8);
    fleet.flags.insert(4, "--fill off");
    fleet.start([4]);
    eventually(|| fleet.height(4) >= 8);

    let shell = &fleet.shell;
    let hash = shell.get(0, "/v1/blocks/1").1["hash"].as_str().unwrap().to_owned();
    let has_it =
        |(code, block): (u16, String)| code == 200 && block.contains(&format!("\"hash\":\"{hash}"));
    eventually(|| has_it(shell.text_with(4, "GET", "/v1/blocks/1", "")));
    assert!(!fleet.serves(4, 1), "a block that is not on its disk passes for a copy");
    let path = format!("/v1/payments?addresses={}&from_height=1&to_height=8", "1".repeat(64));
    eventually(|| shell.text(4, "GET", &path).1.matches("id: ").count() == 8);
    eventually(|| shell.read("net/node0.log").contains(&format!("cannot use the archive {url}")));
}

#[test]
fn an_archive_without_all_that_it_needs_is_refused() {
    let shell = Shell::with_testnet("");
    let init = |home: &str, place: &str| {
        format!(
            "init --home {home} --genesis net/genesis.json --base-port {} --archive {place}",
            shell.base_port
        )
    };
    shell.rejects(&init("a", "http://127.0.0.1:1/blocks"), "CREDENTIALS_FILE");
    shell.ok(&init("a", "http://127.0.0.1:1/blocks,s3,here"));
    let missing = "entry 1: `credentials` must name a file with KEY_ID:SECRET: No such file";
    shell.fails("run --home a", missing);
    shell.write("s3", ":");
    fs::set_permissions(shell.path("s3"), Permissions::from_mode(0o644)).unwrap();
    shell.fails("run --home a", "chmod 600");
    fs::set_permissions(shell.path("s3"), Permissions::from_mode(0o600)).unwrap();
    shell.fails("run --home a", "is empty");

    shell.write("s3", "id:secret");
    shell.ok(&init("b", "s3://blocks,s3"));
    shell.fails("run --home b", "https://HOST/BUCKET");
    let bound = shell.read("net/node0/config.toml").replace("#history_mb", "history_mb");
    shell.write("net/node0/config.toml", bound);
    shell.fails("run --home net/node0", "`history_mb` needs one");
}
