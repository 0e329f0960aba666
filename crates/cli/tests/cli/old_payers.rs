//! The files and records that earlier releases wrote open whole, and pay once.
//!
//! To write those of another release: `KESTREL_UNDER_TEST=its/kestrel WRITE_PAYER=commit`, and run this test.

use std::{collections::BTreeMap, env, fs};

use kestrel_ledger::{Address, Transfer};
use serde::{Deserialize, Serialize};

use crate::payers_chain::Wallet;

const FRIEND: Address = Address([7; 32]);
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/payers");
const PAYROLL: &str = "send --key my.key --csv pay.csv --once run --record of-run";

/// What a release's commands left behind.
#[derive(Serialize, Deserialize)]
struct Left {
    /// `$PWD` stands for their folder.
    files: BTreeMap<String, String>,
    blocks: Vec<Vec<Transfer>>,
    /// The ticket of the payment of 2, or else its id.
    ticket: String,
}

fn send(amount: u64, flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount {amount} {flags}")
}

/// 1 is paid. 2 is left open in the key's record. With other records, 3 and the payroll take its nonce too.
fn write(commit: &str) {
    let wallet = Wallet::new();
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},4\n{FRIEND},5\n"));
    wallet.shell.ok(&send(1, "--once paid"));
    wallet.refuse(Some("/v1/transfers"));
    let printed = wallet.failure(&send(2, "")).0;
    let field = |name| printed.lines().find_map(|it| Some(it.strip_prefix(name)?.trim().into()));
    wallet.failure(&send(3, "--once open --record of-open"));
    wallet.shell.output(PAYROLL);
    let (folder, mut files) = (wallet.shell.path(""), BTreeMap::new());
    for name in fs::read_dir(&folder).unwrap().map(|it| it.unwrap().file_name()) {
        let name = name.into_string().unwrap();
        let contents = wallet.shell.read(&name).replace(folder.to_str().unwrap(), "$PWD/");
        files.insert(name, contents);
    }
    files.retain(|name, _| name != "my.key" && name != "genesis.json");
    let (blocks, ticket) =
        (wallet.chain().transfers(), field("ticket").or(field("transfer")).unwrap());
    let left = serde_json::to_string_pretty(&Left { files, blocks, ticket }).unwrap();
    fs::write(format!("{FOLDER}/{commit}.json"), left + "\n").unwrap();
}

#[test]
fn what_earlier_releases_left_is_paid_once() {
    if let Ok(commit) = env::var("WRITE_PAYER") {
        return write(&commit);
    }
    for commit in ["385e602", "441817a2", "728ee5cb"] {
        let left = fs::read(format!("{FOLDER}/{commit}.json")).unwrap();
        let (Left { files, blocks, ticket }, wallet) =
            (serde_json::from_slice(&left).unwrap(), Wallet::new());
        let shell = &wallet.shell;
        for (name, contents) in &files {
            shell.write(name, contents.replace("$PWD/", shell.path("").to_str().unwrap()));
        }
        for block in &blocks[1..] {
            if block.is_empty() { wallet.chain().step() } else { wallet.chain().include(block) }
        }
        let has_payroll = files.contains_key("run");
        for _ in 0..2 {
            assert!(shell.ok(&send(1, "--once paid")).ends_with("final at 2"), "{commit}");
            assert!(wallet.refusal(&send(2, "")).contains("is paid in block"), "{commit}");
            shell.ok(&format!("send --key my.key --resume {ticket}"));
            shell.ok(&send(3, "--once open --record of-open"));
            has_payroll.then(|| shell.ok(PAYROLL));
        }
        shell.ok(&send(6, ""));
        let mut paid = wallet.chain().paid_to(FRIEND);
        paid.sort_unstable();
        assert_eq!(
            paid,
            if has_payroll { &[1, 2, 3, 4, 5, 6][..] } else { &[1, 2, 3, 6] },
            "{commit}"
        );
    }
}
