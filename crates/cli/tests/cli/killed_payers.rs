//! Several callers pay with one key, are killed at every step, and do just what `docs/payments.md` says.
//! Each must end with exactly the payment that it meant.

use std::{fs, process::Output};

use kestrel_ledger::{Address, Transfer, testing::account_key};
use serde_json::json;

use crate::{payers_chain::Wallet, shell::Shell, slow_disk::preload};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    /// It resumes by the ticket.
    Plain,
    /// It resumes by the id, as programs did before there were tickets, unless it is told that this cannot do.
    ById,
    /// It keeps no ticket.
    OnlyById,
    NoWait,
    Once,
}

struct Caller {
    style: Style,
    line: String,
    /// What it would pass to `--resume`.
    name: Option<String>,
    ticket: Option<String>,
    is_paid: bool,
}

impl Caller {
    fn new(style: Style, to: Address, amount: u64, file: &str) -> Self {
        let flags = match style {
            Style::NoWait => "--no-wait".into(),
            Style::Once => format!("--once {to}.{file}"),
            Style::Plain | Style::ById | Style::OnlyById => String::new(),
        };
        let line = format!("send --key my.key --record record --to {to} --amount {amount} {flags}");
        Self { style, line, name: None, ticket: None, is_paid: false }
    }

    /// Runs the command that the manual gives for what it has seen so far.
    fn go_on(&mut self, shell: &Shell, kill_at: Option<usize>) -> Output {
        let resume =
            self.name.as_ref().map(|it| format!("send --key my.key --record record --resume {it}"));
        let mut command = shell.command(resume.as_ref().unwrap_or(&self.line));
        let output = command.envs(kill_at.map(|it| ("KILL_AT", it.to_string()))).output().unwrap();
        let [printed, said] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let field =
            |name| printed.lines().find_map(|it| Some(it.strip_prefix(name)?.trim().to_owned()));
        let name = match self.style {
            Style::Once => None,
            Style::ById | Style::OnlyById => field("transfer"),
            Style::Plain | Style::NoWait => field("ticket").or(field("transfer")),
        };
        self.is_paid = match self.style {
            Style::Once => output.status.success(),
            _ => printed.contains("final at"),
        };
        let is_lost =
            ["error: not paid", "error: two payments"].iter().any(|it| said.starts_with(it));
        self.name = self.name.take().or(name).filter(|_| !is_lost);
        if resume.is_none() {
            self.ticket = field("ticket");
        } else if said.starts_with("error: pass the ticket") && self.style != Style::OnlyById {
            self.name.clone_from(&self.ticket);
        }
        output
    }
}

/// One caller is killed at each step, and then another at each. They go on by turns, in either order.
fn check(first: Style, second: Style, amounts: [u64; 2]) {
    let mut wallet = Wallet::new();
    preload(&mut wallet.shell, include_str!("killed_payers.c"));
    let mut payees = (1000..).map(|it| account_key(it).address());
    let mut play = |kills: [usize; 2], order: [usize; 2]| {
        let to = payees.next().unwrap();
        // Most plays begin with what the last ones have left in the record, and some with none.
        if kills[1] == 0 {
            let _ = fs::remove_file(wallet.shell.path("record"));
        }
        let mut callers =
            [Caller::new(first, to, amounts[0], "a"), Caller::new(second, to, amounts[1], "b")];
        let mut log =
            Vec::from_iter((0..2).map(|it| callers[it].go_on(&wallet.shell, Some(kills[it]))));
        let were_killed = [0, 1].map(|it| log[it].status.code().is_none());
        for turn in order.repeat(4) {
            if !callers[turn].is_paid {
                log.push(callers[turn].go_on(&wallet.shell, None));
            }
        }
        let mut paid = wallet.chain().paid_to(to);
        paid.sort_unstable();
        let are_done = callers.iter().all(|it| it.is_paid);
        assert!(
            are_done && paid == amounts,
            "paid {paid:?} after kills at {kills:?}, {order:?}: {log:#?}"
        );
        were_killed
    };
    let mut kills = [0, 0];
    loop {
        play(kills, [1, 0]);
        kills = match play(kills, [0, 1]) {
            [_, true] => [kills[0], kills[1] + 1],
            [true, false] => [kills[0] + 1, 0],
            [false, false] => break,
        };
    }
    assert!(kills.iter().all(|it| *it >= 8), "only {kills:?} steps were seen");
}

#[test]
fn two_different_payments_are_each_made_once() {
    check(Style::ById, Style::ById, [3, 4]);
}

#[test]
fn two_equal_payments_are_each_made_once() {
    check(Style::Plain, Style::Plain, [3, 3]);
}

#[test]
fn two_equal_payments_that_are_resumed_by_id_are_each_made_once() {
    check(Style::ById, Style::ById, [3, 3]);
}

#[test]
fn a_payment_with_a_file_and_then_an_equal_one_without_are_each_made_once() {
    check(Style::Once, Style::Plain, [3, 3]);
}

#[test]
fn a_payment_that_is_not_waited_for_and_then_an_equal_one_with_a_file_are_each_made_once() {
    check(Style::NoWait, Style::Once, [3, 3]);
}

#[test]
fn two_equal_payments_with_files_are_each_made_once() {
    check(Style::Once, Style::Once, [3, 3]);
}

/// A known issue (`docs/known-issues.md`): the two callers ask the same question, of different payments.
#[test]
#[should_panic(expected = "pass the ticket")]
fn two_equal_payments_whose_callers_keep_only_the_id_are_each_made_once() {
    check(Style::OnlyById, Style::OnlyById, [3, 3]);
}

/// A known issue (`docs/known-issues.md`): its last step leaves the same files as its success.
#[test]
#[should_panic(expected = "paid [3, 3] after it had printed `final at`")]
fn a_plain_command_that_is_run_again_after_any_kill_pays_once() {
    let mut wallet = Wallet::new();
    preload(&mut wallet.shell, include_str!("killed_payers.c"));
    for (step, to) in (1000..).map(|it| account_key(it).address()).enumerate() {
        let mut caller = Caller::new(Style::Plain, to, 3, "");
        if caller.go_on(&wallet.shell, Some(step)).status.success() {
            break;
        }
        wallet.shell.output(&caller.line);
        let (paid, when) =
            (wallet.chain().paid_to(to), if caller.is_paid { "after" } else { "before" });
        assert!(paid == [3], "paid {paid:?} {when} it had printed `final at`");
    }
}

/// A known issue (`docs/known-issues.md`): only a block can tell which of them has the nonce.
#[test]
#[should_panic(expected = "2 succeeded, and 1 paid")]
fn copies_of_a_key_that_do_not_wait_pay_as_often_as_they_succeed() {
    let (wallet, to) = (Wallet::new(), Address([7; 32]));
    fs::copy(wallet.shell.path("my.key"), wallet.shell.path("copy.key")).unwrap();
    let send =
        |key| wallet.shell.output(&format!("send --key {key} --to {to} --amount 3 --no-wait"));
    let succeeded =
        ["my.key", "copy.key"].map(send).iter().filter(|it| it.status.success()).count();
    let paid = wallet.chain().paid_to(to).len();
    assert!(succeeded == paid, "{succeeded} succeeded, and {paid} paid");
}

#[test]
fn a_ticket_outlasts_a_payment_by_an_earlier_release() {
    let mut wallet = Wallet::new();
    preload(&mut wallet.shell, include_str!("killed_payers.c"));
    for (step, to) in (1000..).map(|it| account_key(it).address()).enumerate() {
        let mut caller = Caller::new(Style::Plain, to, 3, "");
        if caller.go_on(&wallet.shell, Some(step)).status.success() {
            break;
        }
        if caller.name.is_none() {
            continue;
        }
        // As `441817a2` does, which refuses an unsent payment, and otherwise sees it through first.
        let record = wallet.shell.json("record");
        if record["stage"] != "unsent" {
            let left: Transfer =
                serde_json::from_value(record["payment"]["transfer"].clone()).unwrap();
            let chain = wallet.founded.genesis().chain_id();
            let transfer = wallet.key.transfer(chain, Address([7; 32]), 1, left.nonce + 1);
            wallet.chain().include(&[left, transfer]);
            let stage = json!({"settled": {"paid": true, "height": wallet.chain().height()}});
            let payment = json!({"transfer": transfer, "unused_at": 1});
            wallet.shell.write("record", json!({"payment": payment, "stage": stage}).to_string());
        }
        let said = caller.go_on(&wallet.shell, None);
        if caller.name.is_none() {
            caller.go_on(&wallet.shell, None);
        }
        assert!(caller.is_paid && wallet.chain().paid_to(to) == [3], "step {step}: {said:?}");
    }
}
