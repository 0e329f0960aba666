//! Validators whose processors choose different libraries for signatures make one chain.

use kestrel_client::Client;
use kestrel_ledger::{Genesis, Population};
use kestrel_node::home::read_json;
use tokio::runtime::Runtime;

use crate::shell::{Shell, eventually};

const ROWS: u64 = 40;

/// Two have each library, so no block is final unless both accept it.
#[test]
fn both_libraries_take_the_same_transfers_and_vote_for_each_other_s_blocks() {
    let mut shell = Shell::with_testnet("");
    let _usual = [0, 1].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    shell.variables.push(("KESTREL_OTHER_SIGNATURE_LIBRARY", "1".into()));
    let _other = [2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let runtime = Runtime::new().unwrap();

    for node in 0..4 {
        shell.await_status(&format!("net/node{node}"), |status| status["ready"] == true);
        let key = people.key(node.into()).unwrap();
        let sign = |nonce| key.transfer(genesis.chain_id(), people.address(9), 1, nonce);
        let mut transfers = Vec::from_iter((0..=ROWS).map(sign));
        transfers[ROWS as usize].signature.0[40] ^= 1;
        let (client, mut reply) = (Client::new(&shell.api(node)).unwrap(), None);
        eventually(|| {
            reply = runtime.block_on(client.submit(&transfers)).ok();
            reply.is_some()
        });
        let reply = reply.unwrap();
        assert_eq!((reply.accepted, reply.rejected.len()), (ROWS as usize, 1), "node {node}");
        let account = format!("/v1/accounts/{}", hex::encode(key.address().0));
        (0..4).for_each(|asked| {
            eventually(|| shell.get(asked, &account).1["nonce"] == *ROWS.to_string())
        });
    }
}
