//! Many payments at once, each made once.

use std::{fs, thread, time::Duration};

use kestrel_client::{
    AccountKey, Address, Client, Error, Genesis, InvalidPayment, Payment, Sent, VerifyingClient,
};
use kestrel_ledger::{Transfer, testing::account_key};
use kestrel_node::home::{Secret, read_json};
use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{
    payers_chain::{last_entry, last_payment},
    proxy::Proxy,
    shell::{Running, Shell, eventually},
};

const KEY: &str = "net/spenders/0.key";
const ROWS: u64 = 30;

/// Four validators, and a file in which row `n` pays `n + 1` to a new account.
struct Office {
    _nodes: [Running; 4],
    shell: Shell,
    key: AccountKey,
    genesis: Genesis,
    client: VerifyingClient,
    runtime: Runtime,
}

fn payee(row: u64) -> Address {
    account_key(1000 + row as usize).address()
}

fn rows() -> String {
    String::from_iter((0..ROWS).map(|row| format!("{},{}\n", payee(row), row + 1)))
}

/// These rows, between a header and their total.
fn table(rows: &str) -> String {
    let amounts = rows.lines().map(|it| it.split_once(',').unwrap().1.parse::<u64>().unwrap());
    format!("Address,Amount\n{rows}Total,{}\n", amounts.sum::<u64>())
}

fn pay(key: &str, run: &str) -> String {
    format!("send --key {key} --csv pay.csv --once {run}")
}

impl Office {
    fn open() -> Self {
        Self::on(Shell::with_testnet(""))
    }

    fn on(mut shell: Shell) -> Self {
        let _nodes = [0, 1, 2, 3].map(|node| shell.start_node(&format!("net/node{node}"), ""));
        shell.await_status("net/node0", |status| status["ready"] == true && status["height"] != 0);
        shell.variables = vec![("KESTREL_HOME", "net/node0".into())];
        shell.write("pay.csv", table(&rows()));
        let key = Secret::read(&shell.path(KEY)).unwrap().account_key();
        let genesis = read_json(&shell.path("net/genesis.json")).unwrap();
        let client = VerifyingClient::new(Client::new(&shell.api(0)).unwrap(), &genesis)
            .with_retry_timeout(Duration::from_secs(120));
        Self { _nodes, shell, key, genesis, client, runtime: Runtime::new().unwrap() }
    }

    fn swallowing_node(&self) -> Proxy {
        let accept = |_| r#"{"accepted":1,"rejected":[]}"#.into();
        Proxy::lying(&self.shell.api(0), "/v1/transfers", accept)
    }

    fn submit(&self, transfers: &[Transfer]) {
        let submit = self.client.nodes().all()[0].submit(transfers);
        assert_eq!(self.runtime.block_on(submit).unwrap().accepted, transfers.len());
    }

    fn await_nonce(&self, nonce: u64) {
        let sender = format!("/v1/accounts/{}", self.key.address());
        eventually(|| self.shell.get(0, &sender).1["nonce"] == nonce.to_string().as_str());
    }

    /// Checks that the key has made `others` transfers beside the rows, and that no more are on their way.
    #[track_caller]
    fn has_paid_each_row_once(&mut self, results: &str, others: u64) {
        self.shell.ok(&format!(
            "send --key {KEY} --to {} --amount 1 --nonce {}",
            payee(ROWS),
            ROWS + others
        ));
        assert_eq!(results.lines().count() as u64, ROWS + 1);
        for (row, result) in (0..ROWS).zip(results.lines().skip(1)) {
            let start = format!("{},{},{},paid,", row + 2, payee(row), row + 1);
            let (height, id) = result.strip_prefix(&start).unwrap().split_once(',').unwrap();
            let block = self.runtime.block_on(self.client.block(height.parse().unwrap())).unwrap();
            let found = block.records().iter().find(|it| it.id().to_string() == id).unwrap();
            assert_eq!((found.to, found.amount), (payee(row), row + 1));
        }
    }
}

#[test]
fn a_payroll_that_is_killed_twenty_times_pays_each_row_once() {
    let mut office = Office::open();
    for kill in 0..20 {
        let running = office.shell.start(&pay(KEY, "run"), "log");
        thread::sleep(Duration::from_millis(kill * kill));
        running.stop(Signal::KILL);
    }
    let results = office.shell.ok(&pay(KEY, "run"));
    office.has_paid_each_row_once(&results, 0);
    assert_eq!(office.shell.ok(&pay(KEY, "run")), results);

    office.shell.write("pay.csv", table(&rows().replace(",7\n", ",70\n")));
    office.shell.rejects(&pay(KEY, "run"), "other rows");
}

#[test]
fn a_payroll_that_is_killed_and_then_corrected_says_that_the_old_rows_stand() {
    let office = Office::open();
    let (shell, node) = (&office.shell, office.swallowing_node());
    let line = format!("{} --record record", pay(KEY, "run"));
    let running = shell.start(&format!("{line} --api {}", node.url), "log");
    eventually(|| last_entry(shell, "record").is_some());
    running.stop(Signal::KILL);

    shell.write("pay.csv", table(&rows().replace(",7\n", ",70\n")));
    shell.rejects(&line, "a run of 30 payments. That cannot be called off");
    shell.ok(&format!(
        "send --key {KEY} --record record --to {} --amount 1 --nonce {ROWS}",
        payee(0)
    ));
}

#[test]
fn copies_of_a_payroll_that_lost_some_nonces_pay_each_row_once() {
    let mut office = Office::open();
    let (shell, node) = (&office.shell, office.swallowing_node());
    let running = shell.start(&format!("{} --api {}", pay(KEY, "run"), node.url), "log");
    eventually(|| shell.path("run").exists());
    running.stop(Signal::KILL);
    for copy in ["1", "2"] {
        fs::copy(shell.path(KEY), shell.path(&format!("key{copy}"))).unwrap();
        fs::copy(shell.path("run"), shell.path(&format!("run{copy}"))).unwrap();
    }

    // Equal payments take the nonces of five rows, and then four of those of their successors.
    let rival = |(row, nonce)| {
        office.key.unique_transfer(office.genesis.chain_id(), payee(row), row + 1, nonce)
    };
    let rivals = [0, 1, 2, 3, 4].map(|row| (row, row)).map(rival);
    office.submit(&rivals);
    office.await_nonce(5);
    let run = shell.json("run");
    let own = run["more"].as_array().unwrap()[4..].iter().map(|row| row["transfer"].clone());
    office.submit(&serde_json::from_value::<Vec<_>>(own.collect()).unwrap());
    office.submit(&[0, 1, 2, 3].map(|row| (row, ROWS + row)).map(rival));
    office.await_nonce(ROWS + 4);

    let results = shell.ok(&pay(KEY, "run"));
    assert_eq!(shell.ok(&pay("key1", "run1")), results);
    office.has_paid_each_row_once(&results, 9);
    assert_eq!(office.shell.ok(&pay("key2", "run2")), results);
}

#[test]
fn a_row_whose_block_no_node_gives_stays_open_and_holds_up_no_other() {
    let mut office = Office::open();
    let (shell, node) = (&office.shell, office.swallowing_node());
    let line = format!("{} --record record", pay(KEY, "run"));
    let running = shell.start(&format!("{line} --api {}", node.url), "log");
    eventually(|| last_entry(shell, "record").is_some());
    running.stop(Signal::KILL);
    let transfer = serde_json::from_value(shell.json("run")["transfer"].take()).unwrap();
    let first = office.runtime.block_on(office.client.send(&Payment { transfer, unused_at: 0 }));
    let route = format!("/v1/blocks/{}/", first.unwrap().height).leak();

    let node = Proxy::lying(&shell.api(0), route, |_| Vec::new());
    let output = shell.output(&format!("{line} --api {}", node.url));
    let results = String::from_utf8_lossy(&output.stdout);
    let counts = [",open,", ",paid,"].map(|result| results.matches(result).count() as u64);
    assert!(!output.status.success() && counts == [1, ROWS - 1], "{output:?}");
    let results = shell.ok(&line);
    office.has_paid_each_row_once(&results, 0);
}

#[test]
fn no_row_is_paid_unless_all_are_sound_and_the_funds_suffice() {
    let mut office = Office::open();
    let (shell, good) = (&office.shell, office.shell.read("pay.csv"));
    let balance = shell.get(0, &format!("/v1/accounts/{}", office.key.address())).1;
    let half = balance["balance"].as_str().unwrap().parse::<u64>().unwrap() / 2;
    for (last, cause) in [
        (format!("{},0", payee(0)), "line 32: a payment of 0"),
        (format!("{},5", Address([0; 32])), "line 32: anyone can spend"),
        (format!("{}x,5", payee(0)), "line 32"),
    ] {
        shell.write("pay.csv", table(&format!("{}{last}\n", rows())));
        shell.fails_with(2, &pay(KEY, "run"), cause);
        assert!(!shell.path("run").exists());
    }
    shell.write("pay.csv", table(&format!("{}{1},{half}\n{1},{half}\n", rows(), payee(0))));
    shell.fails(&pay(KEY, "run"), "with its fees");
    assert!(!shell.path("run").exists());
    let (without_total, total) = good.trim_end().rsplit_once("Total,").unwrap();
    let with_flag = format!("{} --total {total}", pay(KEY, "run"));
    shell.write("pay.csv", &without_total[..without_total.len() - 2]);
    shell.fails_with(2, &pay(KEY, "run"), "pass --total");
    shell.fails_with(2, &with_flag, "do not add up");
    assert!(!shell.path("run").exists());
    shell.write("pay.csv", without_total);
    let results = shell.ok(&with_flag);
    // As a run of an earlier release is resumed.
    shell.write("pay.csv", without_total.replace(&payee(0).to_string(), &payee(0).to_hex()));
    assert_eq!(shell.ok(&pay(KEY, "run")), results);
    office.has_paid_each_row_once(&results, 0);
}

#[test]
fn a_lost_payment_is_signed_anew_without_the_blocks_of_its_records_later_payments() {
    let office = Office::open();
    let send = |flags: &str| format!("send --key {KEY} --to {} --amount 5 {flags}", payee(0));
    let rival = office.shell.ok(&send("--record other"));
    let height: u64 = rival.rsplit(' ').next().unwrap().parse().unwrap();
    let transfer = office.key.unique_transfer(office.genesis.chain_id(), payee(0), 5, 0);
    let loss = json!({"paid": false, "height": height});
    let mut lost =
        json!({"transfer": transfer, "unused_at": 0, "lost": loss, "knows_successors": true});
    lost["block"] = last_payment(&office.shell, "other")["block"].take();
    office.shell.ok(&pay(KEY, "run"));
    office.shell.ok(&send(""));

    // A wrong `--nonce` stops it as it signs. Another record cannot know what those blocks hold.
    let node = Proxy::lying(&office.shell.api(0), "/v1/blocks/", |_| Vec::new());
    for (record, said) in [("", "next nonce is 32"), ("--record other", "may or may not be paid")] {
        office.shell.write("invoice", lost.to_string());
        let line = send(&format!("--once invoice --nonce 99 --api {} {record}", node.url));
        let output = office.shell.output(&line);
        assert!(String::from_utf8_lossy(&output.stderr).contains(said), "{output:?}");
    }
}

#[test]
fn the_library_says_of_each_payment_whether_it_can_still_happen() {
    let mut office = Office::open();
    let rows = [0, 1, 2, 3].map(|row| (payee(row), 5));
    let prepare = office.client.prepare_all(&office.key, &rows);
    let payments = office.runtime.block_on(prepare).unwrap();
    let rival = office.key.transfer(office.genesis.chain_id(), payee(9), 1, 1);
    office.submit(&[payments[0].transfer, rival]);
    let first = office.runtime.block_on(office.client.send_all(&payments[..1])).unwrap();
    assert!(matches!(first[..], [Sent::Paid(_)]), "{first:?}");
    office.await_nonce(2);

    let node = office.swallowing_node();
    let mut unheard = VerifyingClient::new(Client::new(&node.url).unwrap(), &office.genesis)
        .with_retry_timeout(Duration::ZERO);
    let open = office.runtime.block_on(unheard.send_all(&payments[2..])).unwrap();
    let is_open = |it: &Sent| matches!(it, Sent::Open(why) if why.is_retryable());
    assert!(open.len() == 2 && open.iter().all(is_open), "{open:?}");

    let mut send_all = |payments: &[_]| office.runtime.block_on(office.client.send_all(payments));
    let backwards = send_all(&[payments[3], payments[2]]);
    assert!(matches!(backwards, Err(Error::InvalidPayment(InvalidPayment::Order))));
    let outcomes = send_all(&payments).unwrap();
    use Sent::{Never, Paid};
    assert!(matches!(outcomes[..], [Paid(_), Never { .. }, Paid(_), Paid(_)]), "{outcomes:?}");
}

#[test]
fn a_payroll_is_paid_through_nodes_that_hold_fewer_transfers_of_a_sender() {
    let shell = Shell::with_testnet("");
    for file in [0, 1, 2, 3].map(|node| format!("net/node{node}/config.toml")) {
        let config = shell.read(&file);
        assert!(config.contains("#max_per_sender"));
        shell.write(&file, config.replace("#max_per_sender", "max_per_sender = 7 #"));
    }
    let mut office = Office::on(shell);
    let results = office.shell.ok(&pay(KEY, "run"));
    office.has_paid_each_row_once(&results, 0);
}
