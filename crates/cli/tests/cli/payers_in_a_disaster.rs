//! Payers are killed at drawn moments around a backup. Then every validator loses its disk, and a new
//! chain is founded that some nodes and clients miss. Every payer runs all its commands again.
//!
//! `KESTREL_SEEDS=100..130` runs other seeds. A seed fixes what is done, but not how the processes interleave.

use std::{
    collections::BTreeMap,
    fs,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use kestrel_ledger::{AccountKey, Address, Population};
use kestrel_node::home::{Secret, read_json};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::process::Signal;

use crate::shell::{Running, Shell, eventually};

const PAYERS: u64 = 5;
const FOLLOWER: u16 = 4;
/// It serves the blocks of the backup.
const ARCHIVE: u16 = 5;

/// One command of a payer, and what it is meant to pay.
struct Job {
    line: String,
    rows: Vec<(Address, u64)>,
}

#[derive(Default)]
struct Progress {
    paid: AtomicUsize,
    is_over: AtomicBool,
}

#[test]
fn each_payment_is_made_once_on_the_chain_that_goes_on_after_a_drawn_disaster() {
    let seeds = std::env::var("KESTREL_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is a range, such as 17..18");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}

fn run(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let fees = ["--transfer-fee 1 --account-fee 10", ""][seed as usize % 2];
    let shell = &Shell::with_testnet(&format!("--followers 1 --spenders {PAYERS} {fees}"));
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    for payer in 0..PAYERS {
        let secret = Secret::from(people.secret(payer).unwrap());
        secret.write(&shell.path(&format!("{payer}.key"))).unwrap();
    }
    let jobs = pay_until_the_disaster(shell, rng);
    let missed = rng.random_range(0..4);
    let _nodes = refound_without(shell, missed);
    // The nodes that have missed it come first.
    let nodes = [missed, FOLLOWER].into_iter().chain((0..4).filter(|it| *it != missed));
    let apis = Vec::from_iter(nodes.map(|it| shell.api(it))).join(",");

    thread::scope(|scope| {
        for (payer, jobs) in (0..).zip(&jobs) {
            let (apis, mut rng) = (&apis, StdRng::seed_from_u64(rng.random()));
            scope.spawn(move || {
                let mut jobs = Vec::from_iter(jobs);
                jobs.shuffle(&mut rng);
                let unaware = format!("{} --genesis net/genesis.json --api {apis}", jobs[0].line);
                let has_succeeded = attempt(shell, payer, &unaware, Duration::from_secs(3));
                assert!(!has_succeeded, "a payment of the ended chain was called paid");
                jobs.iter().chain(&jobs).for_each(|job| run_again(shell, payer, job, apis));
            });
        }
    });

    let mut due = BTreeMap::<Address, u64>::new();
    for (to, amount) in jobs.iter().flatten().flat_map(|it| &it.rows) {
        *due.entry(*to).or_default() += amount;
    }
    shell.write("payees", String::from_iter(due.keys().map(|it| format!("{it}\n"))));
    let held =
        shell.ok(&format!("balance --addresses-file payees --genesis new.json --api {apis}"));
    let due = Vec::from_iter(due.iter().map(|(to, amount)| format!("{to},{amount},0,true")));
    assert_eq!(Vec::from_iter(held.lines().skip(1)), due, "seed {seed}");
}

fn home(node: u16) -> String {
    format!("net/node{node}")
}

/// Some payments are final below the backup's height, some above it, and some are on their way.
fn pay_until_the_disaster(shell: &Shell, rng: &mut StdRng) -> Vec<Vec<Job>> {
    let nodes = Vec::from_iter((0..=FOLLOWER).map(|node| shell.start_node(&home(node), "")));
    shell.await_status(&home(0), |it| it["ready"] == true && it["height"] != 0);
    let progress = &Progress::default();
    let await_payments = |count| {
        let goal = progress.paid.load(SeqCst) + count;
        eventually(|| progress.paid.load(SeqCst) >= goal);
    };
    thread::scope(|scope| {
        let payers = Vec::from_iter((0..PAYERS).map(|payer| {
            let rng = StdRng::seed_from_u64(rng.random());
            scope.spawn(move || pay(shell, payer, rng, progress))
        }));
        // Also if this thread panics, since the scope waits for the payers.
        let over = Over(progress);
        await_payments(rng.random_range(3..10));
        eventually(|| shell.output("db backup --home net/node0 kept").status.success());
        await_payments(PAYERS as usize + rng.random_range(3..10));
        nodes.iter().for_each(|node| node.signal(Signal::STOP));
        drop(over);
        nodes.into_iter().for_each(|node| _ = node.stop(Signal::KILL));
        Vec::from_iter(payers.into_iter().map(|it| it.join().unwrap()))
    })
}

struct Over<'a>(&'a Progress);

impl Drop for Over<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

/// Its payees are few and its amounts alike, so that only their names tell many payments apart.
fn pay(shell: &Shell, payer: u64, mut rng: StdRng, progress: &Progress) -> Vec<Job> {
    let payees = [(); 3].map(|()| AccountKey::from_seed(&rng.random()).address());
    let mut jobs = Vec::new();
    while !progress.is_over.load(SeqCst) {
        let (name, kind) = (format!("job-{payer}-{}", jobs.len()), (payer + jobs.len() as u64) % 3);
        let mut rows = vec![(payees[rng.random_range(0..2)], 300)];
        let what = match kind {
            0 => format!("--to {} --amount 300 --name {name}", rows[0].0),
            1 => format!("--to {} --amount 300 --once {name}", rows[0].0),
            _ => {
                rows.extend((0..rng.random_range(1..40)).map(|it| (payees[it % 3], 7)));
                rows.push((payees[2], 1000 + jobs.len() as u64));
                let table = String::from_iter(rows.iter().map(|(to, it)| format!("{to},{it}\n")));
                shell.write(&format!("{name}.csv"), format!("address,amount\n{table}"));
                let total: u64 = rows.iter().map(|it| it.1).sum();
                format!("--csv {name}.csv --total {total} --once {name}")
            }
        };
        let line = format!("send --key {payer}.key {what}");
        let patience = if rng.random_bool(0.3) { rng.random_range(0..1200) } else { 4000 };
        let old = format!("{line} --home {}", home(rng.random_range(0..4)));
        let is_paid = attempt(shell, payer, &old, Duration::from_millis(patience));
        progress.paid.fetch_add(is_paid.into(), SeqCst);
        jobs.push(Job { line, rows });
    }
    jobs
}

/// Whether it succeeds before it is killed.
fn attempt(shell: &Shell, payer: u64, line: &str, patience: Duration) -> bool {
    let (mut running, began) = (shell.start(line, &format!("payer{payer}.log")), Instant::now());
    while running.is_running() {
        if began.elapsed() > patience {
            return running.stop(Signal::KILL).success();
        }
        sleep(Duration::from_millis(10));
    }
    running.wait().success()
}

/// One validator and the follower come back on the old chain, the follower with all its blocks.
fn refound_without(shell: &Shell, missed: u16) -> Vec<Running> {
    shell.write("new.json", shell.ok("genesis --continue kept"));
    for node in 0..4 {
        fs::remove_dir_all(shell.path(&home(node)).join("data")).unwrap();
        if node != missed {
            shell.ok(&format!("db refound --home {} --genesis new.json kept", home(node)));
        }
    }
    let port = shell.base_port + 3 * ARCHIVE;
    shell.ok(&format!(
        "init --home {} --genesis kept/genesis.json --base-port {port}",
        home(ARCHIVE)
    ));
    shell.ok(&format!("db restore --home {} kept", home(ARCHIVE)));
    let nodes = Vec::from_iter((0..=ARCHIVE).map(|node| shell.start_node(&home(node), "")));
    for node in 0..=ARCHIVE {
        let is_new = node < 4 && node != missed;
        shell.await_status(&home(node), |it| !is_new || it["height"].as_u64() > Some(0));
    }
    nodes
}

/// As `docs/payments.md` says: a payment that stays open is first looked up in the old blocks.
fn run_again(shell: &Shell, payer: u64, job: &Job, apis: &str) {
    let line = format!("{} --carry-over --genesis new.json --api {apis}", job.line);
    if !shell.output(&line).status.success() {
        let old =
            format!("{} --genesis net/genesis.json --stale --api {}", job.line, shell.api(ARCHIVE));
        attempt(shell, payer, &old, Duration::from_secs(60));
        shell.ok(&line);
    }
}
