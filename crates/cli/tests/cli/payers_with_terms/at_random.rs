//! Two copies of a payroll, each with a folder of its own, meet rivals, cancels, kills, lost links and a refounding.
//! No row is paid twice, nor after a cancel that has succeeded.
//!
//! `KESTREL_SEEDS=100..130` runs other seeds.

use kestrel_ledger::Address;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::payers_chain::{FUNDS, Wallet};

const STAFF: Address = Address([7; 32]);
const SHOP: Address = Address([8; 32]);

#[derive(Clone, Copy)]
enum Step {
    Pay(&'static str),
    Cancel(&'static str),
    /// Other payments, with the folder of this copy.
    Shop(&'static str),
    Rival,
    Deposit,
    Refound,
}

/// Other payments most often come first, or the payroll would soon be paid and meet nothing more.
fn draw_steps(rng: &mut StdRng) -> Vec<Step> {
    use Step::*;
    let early = [Shop("b"), Shop("b"), Shop("b"), Shop("a"), Rival, Rival, Pay("a")];
    let any = [
        Pay("a"),
        Pay("b"),
        Cancel("a"),
        Cancel("b"),
        Shop("a"),
        Shop("b"),
        Rival,
        Deposit,
        Refound,
    ];
    let mut steps = Vec::new();
    for (choice, counts) in
        [(&early[..], 0..3), (&[Cancel("a")], 0..4), (&[Refound], 0..2), (&any, 0..4)]
    {
        let count = rng.random_range(counts);
        steps.extend((0..count).filter_map(|_| choice.choose(rng)));
    }
    steps.extend([Deposit, Pay("b"), Pay("a")]);
    steps
}

struct Scene {
    wallet: Wallet,
    rng: StdRng,
    /// What was done, for the message of a failure.
    story: String,
    /// The rows that earlier chains have paid in blocks that are kept. A row is known by its amount.
    kept: Vec<u64>,
    /// The rows that were paid when a cancel gave its verdict, on this chain.
    at_the_cancel: Option<Vec<u64>>,
    /// Whether a cancel has ever given one. The payer then carries nothing over.
    was_cancelled: bool,
}

impl Scene {
    fn paid(&self) -> Vec<u64> {
        let mut paid = [self.kept.clone(), self.wallet.chain().paid_to(STAFF)].concat();
        paid.sort_unstable();
        paid
    }

    fn payroll(&self, copy: &str) -> String {
        let word = if self.was_cancelled { "" } else { " --carry-over" };
        format!("send --key my.key --csv pay.csv --once {copy} --record of-{copy}{word}")
    }

    /// Runs a command that may be killed, or whose node takes nothing. Returns its exit code and its output.
    fn run(&mut self, line: &str) -> (Option<i32>, String) {
        let mut command = self.wallet.shell.command(line);
        match self.rng.random_range(0..10) {
            0 => _ = command.env("KILL_AT", self.rng.random_range(0..40).to_string()),
            1 => refuse_payments(&self.wallet),
            _ => {}
        }
        let output = command.output().unwrap();
        self.wallet.refuse(None);
        self.story += &format!("\n{line}: {}", output.status);
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    }

    fn take(&mut self, step: Step, rows: u64) {
        match step {
            Step::Pay(copy) => {
                let (code, results) = self.run(&self.payroll(copy));
                self.check(code, &results, rows);
            }
            Step::Cancel(copy) => {
                let (code, results) =
                    self.run(&format!("cancel {copy} --key my.key --record of-{copy}"));
                if code == Some(0) || results.contains(",never,") {
                    self.at_the_cancel.get_or_insert(self.paid());
                    self.was_cancelled = true;
                }
            }
            Step::Shop(copy) => {
                for _ in 0..self.rng.random_range(2..8) {
                    let name = self.story.len();
                    self.run(&format!(
                        "send --key my.key --to {SHOP} --amount 1 --name {name} --new-folder --record of-{copy}"
                    ));
                }
            }
            Step::Rival => self.rival(),
            Step::Deposit => self.wallet.chain().deposit(FUNDS),
            Step::Refound => self.refound(),
        }
    }

    /// A third copy of the key takes the next nonce, and at times nearly all the funds.
    fn rival(&mut self) {
        let (account, chain) =
            (self.wallet.chain().sender(), self.wallet.founded.genesis().chain_id());
        let amount =
            if self.rng.random_bool(0.3) { account.balance.saturating_sub(150) } else { 1 };
        let rival = self.wallet.key.transfer(chain, SHOP, amount.max(1), account.nonce);
        self.story += &format!("\na rival of {amount} with nonce {}", account.nonce);
        self.wallet.chain().include(&[rival]);
    }

    fn refound(&mut self) {
        let blocks = self.wallet.chain().transfers();
        let height =
            if self.rng.random_bool(0.5) { 1 } else { self.rng.random_range(1..=blocks.len()) };
        let kept = blocks[..height].iter().flatten().filter(|it| it.to == STAFF);
        self.kept.extend(kept.map(|it| it.amount));
        self.story += &format!("\na new chain from block {height} of {}", blocks.len());
        self.wallet.refound(height as u64);
        self.wallet.switch();
        self.at_the_cancel = self.at_the_cancel.take().map(|_| self.paid());
    }

    /// What a payroll says of its rows must be so.
    fn check(&self, code: Option<i32>, results: &str, rows: u64) {
        let (paid, story) = (self.paid(), &self.story);
        assert!(code != Some(0) || paid.len() as u64 == rows, "a row is unpaid: {story}");
        for cells in results.lines().map(|it| Vec::from_iter(it.split(','))) {
            if let [_, _, amount, result @ ("paid" | "never"), ..] = cells[..] {
                let is_paid = paid.contains(&amount.parse().unwrap());
                assert_eq!(is_paid, result == "paid", "{amount} is not {result}: {story}");
            }
        }
    }
}

fn refuse_payments(wallet: &Wallet) {
    wallet.chain().refuses = Box::new(|path| ["/v1/transfers", "/v1/bundles"].contains(&path));
}

fn run(seed: u64) {
    let (mut wallet, mut rng) = (Wallet::new(), StdRng::seed_from_u64(seed));
    wallet.switch();
    crate::slow_disk::preload(&mut wallet.shell, include_str!("../killed_payers.c"));
    let rows = rng.random_range(1..=4);
    let split = |row| if seed.is_multiple_of(3) && row < 2 { "x" } else { "" };
    let table =
        String::from_iter((0..rows).map(|it| format!("{STAFF},{},{}\n", 100 + it, split(it))));
    let total: u64 = (100..100 + rows).sum();
    wallet.shell.write("pay.csv", format!("address,amount,split\n{table}total,{total}\n"));
    wallet.chain().limit = rng.random_range(1..6);
    let story = format!("seed {seed}");
    let mut scene =
        Scene { wallet, rng, story, kept: Vec::new(), at_the_cancel: None, was_cancelled: false };
    refuse_payments(&scene.wallet);
    scene.wallet.failure(&scene.payroll("a").replace("of-a", ["of-a", "lost"][seed as usize % 2]));
    scene.wallet.refuse(None);
    scene.wallet.shell.write("b", scene.wallet.shell.read("a"));

    for step in draw_steps(&mut scene.rng) {
        scene.take(step, rows);
        let (paid, story) = (scene.paid(), &scene.story);
        assert!(paid.is_sorted_by(|one, next| one < next), "paid twice: {paid:?}, {story}");
        let before = scene.at_the_cancel.as_ref();
        assert!(before.is_none_or(|it| *it == paid), "paid after a cancel: {paid:?}, {story}");
    }
}

#[test]
fn no_row_is_paid_twice_or_after_a_cancel_that_has_succeeded() {
    let seeds = std::env::var("KESTREL_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is a range, such as 17..18");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
