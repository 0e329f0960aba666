//! Steady payments in the background of a test.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use kestrel_client::Client;
use kestrel_ledger::{Genesis, Population};
use kestrel_node::home::read_json;
use tokio::runtime::Runtime;

use crate::shell::Shell;

const ROUND: Duration = Duration::from_millis(250);
/// These spenders have key files, and are left to the test.
const SPARED: u64 = 2;

/// It ends when it is dropped.
pub struct Load(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Load {
    /// Four times a second, each of `senders` pays 1 to a random account of `net`, through `node`.
    pub fn start(shell: &Shell, node: u16, senders: u64) -> Self {
        let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
        let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
        let (client, (running, stopped)) =
            (Client::new(&shell.api(node)).unwrap(), mpsc::channel());
        let pay = move || {
            let runtime = Runtime::new().unwrap();
            let keys: Vec<_> = (0..senders).map(|n| people.key(SPARED + n).unwrap()).collect();
            let payee = || people.address(rand::random_range(SPARED..people.accounts));
            let round = |nonce| -> Vec<_> {
                keys.iter().map(|key| key.transfer(genesis.chain_id(), payee(), 1, nonce)).collect()
            };
            let (mut nonce, mut transfers) = (0, round(0));
            while stopped.recv_timeout(ROUND) == Err(RecvTimeoutError::Timeout) {
                if runtime.block_on(client.submit(&transfers)).is_ok() {
                    nonce += 1;
                    transfers = round(nonce);
                }
            }
        };
        Self(Some((running, thread::spawn(pay))))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.0.take() {
            drop(running);
            assert!(thread.join().is_ok() || thread::panicking());
        }
    }
}
