//! Several callers pay with one key, are killed at every step, and do just what `docs/payments.md` says.
//! Each must end with exactly the payment that it meant.

use std::{fs, process::Output};

use kestrel_ledger::{Address, testing::account_key};

use crate::{payers_chain::Wallet, shell::Shell, slow_disk::preload};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    /// It resumes by the ticket.
    Plain,
    /// It keeps only the id.
    ById,
    NoWait,
    Once,
    Named,
}

struct Caller {
    style: Style,
    line: String,
    /// What it would pass to `--resume`.
    name: Option<String>,
    is_paid: bool,
    /// Whether it was told that an equal payment is paid, which may be its own.
    is_refused: bool,
}

impl Caller {
    fn new(style: Style, to: Address, amount: u64, file: &str) -> Self {
        let flags = match style {
            Style::NoWait => "--no-wait".into(),
            Style::Once => format!("--once {to}.{file}"),
            Style::Named => format!("--name {to}.{file}"),
            Style::Plain | Style::ById => String::new(),
        };
        let line = format!("send --key my.key --record record --to {to} --amount {amount} {flags}");
        Self { style, line, name: None, is_paid: false, is_refused: false }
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
            Style::Once | Style::Named => None,
            Style::ById => field("transfer"),
            Style::Plain | Style::NoWait => field("ticket").or(field("transfer")),
        };
        self.is_paid = match self.style {
            Style::Once | Style::Named => output.status.success(),
            _ => printed.contains("final at"),
        };
        self.is_refused = output.status.code() == Some(4) && said.contains("is paid in block");
        self.name = self.name.take().or(name).filter(|_| !said.starts_with("error: not paid"));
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
        // Most plays begin with what the last ones have left in the folder, and some with none.
        if kills[1] == 0 {
            let _ = fs::remove_dir_all(wallet.shell.path("record.payments"));
            if matches!(first, Style::Named) || matches!(second, Style::Named) {
                // It makes no payment, since no ticket is all zeros.
                let vouch = "send --key my.key --record record --new-folder --resume";
                wallet.shell.fails(&format!("{vouch} {}", "0".repeat(64)), "has no payment");
            }
        }
        let mut callers =
            [Caller::new(first, to, amounts[0], "a"), Caller::new(second, to, amounts[1], "b")];
        let mut log =
            Vec::from_iter((0..2).map(|it| callers[it].go_on(&wallet.shell, Some(kills[it]))));
        let were_killed = [0, 1].map(|it| log[it].status.code().is_none());
        for turn in order.repeat(4) {
            if !callers[turn].is_paid && !callers[turn].is_refused {
                log.push(callers[turn].go_on(&wallet.shell, None));
            }
        }
        let mut paid = wallet.chain().paid_to(to);
        paid.sort_unstable();
        let receipts = callers.iter().filter(|it| it.is_paid).count();
        let is_named = |it: &&Caller| matches!(it.style, Style::Once | Style::Named);
        let are_done = callers.iter().all(|it| it.is_paid || it.is_refused && !is_named(&it));
        let is_plain_killed =
            callers.iter().zip(were_killed).any(|(it, was)| was && !is_named(&it));
        let is_right = match callers.iter().filter(is_named).count() {
            // Without names, the two are one payment and a second try at it.
            0 if amounts[0] == amounts[1] => paid.len() == 1 && receipts <= 1,
            // The one without a name is refused, perhaps for its own first try.
            1 if receipts == 1 && amounts[0] == amounts[1] => {
                paid.len() == 1 || paid.len() == 2 && is_plain_killed
            }
            _ => paid == amounts,
        };
        assert!(
            are_done && is_right,
            "paid {paid:?} after kills at {kills:?}, {order:?}: {log:#?}"
        );
        were_killed
    };
    let (mut kills, mut most) = ([0, 0], 0);
    loop {
        most = most.max(kills[1]);
        play(kills, [1, 0]);
        kills = match play(kills, [0, 1]) {
            [_, true] => [kills[0], kills[1] + 1],
            [true, false] => [kills[0] + 1, 0],
            [false, false] => break,
        };
    }
    assert!(kills[0].min(most) >= 8, "only {kills:?} and {most} steps were seen");
}

#[test]
fn two_different_payments_are_each_made_once() {
    check(Style::ById, Style::ById, [3, 4]);
}

#[test]
fn two_equal_payments_without_names_are_made_once_and_have_at_most_one_receipt() {
    check(Style::Plain, Style::Plain, [3, 3]);
}

#[test]
fn two_equal_payments_whose_callers_keep_only_the_id_are_made_once() {
    check(Style::ById, Style::ById, [3, 3]);
}

#[test]
fn a_payment_with_a_file_and_then_an_equal_one_without_are_each_made_once_or_refused() {
    check(Style::Once, Style::Plain, [3, 3]);
}

#[test]
fn a_payment_that_is_not_waited_for_and_then_another_with_a_file_are_each_made_once() {
    check(Style::NoWait, Style::Once, [3, 4]);
}

#[test]
fn a_payment_that_is_not_waited_for_and_then_an_equal_one_with_a_file_are_each_made_once_or_refused()
 {
    check(Style::NoWait, Style::Once, [3, 3]);
}

#[test]
fn two_equal_payments_with_names_are_each_made_once() {
    check(Style::Once, Style::Named, [3, 3]);
}

#[test]
fn a_plain_command_that_is_run_again_after_any_kill_pays_once() {
    let mut wallet = Wallet::new();
    wallet.shell.variables.push(("AT_FOLDERS", String::new()));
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

/// Only a block can tell which of them has the nonce.
#[test]
fn copies_of_a_key_that_do_not_wait_claim_no_payment() {
    let (wallet, to) = (Wallet::new(), Address([7; 32]));
    fs::copy(wallet.shell.path("my.key"), wallet.shell.path("copy.key")).unwrap();
    let resumes = ["my.key", "copy.key"].map(|key| {
        let output =
            wallet.shell.output(&format!("send --key {key} --to {to} --amount 3 --no-wait"));
        let [printed, said] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(
            output.status.success() && said.contains("not paid yet") && !printed.contains("final")
        );
        format!("send --key {key} --resume {}", printed.split_whitespace().last().unwrap())
    });
    wallet.shell.ok(&resumes[0]);
    wallet.shell.fails(&resumes[1], "not paid");
    assert_eq!(wallet.chain().paid_to(to), [3]);
}
