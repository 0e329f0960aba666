//! After a new chain is founded on an old one's state, each payment is made once in the history that goes on.

use kestrel_ledger::{Address, Transfer};

use crate::payers_chain::{FUNDS, Lost, Wallet, last_entry};

const FRIEND: Address = Address([7; 32]);
const PAYROLL: &str = "send --key my.key --carry-over --csv pay.csv --once run";

fn send(amount: u64, flags: &str) -> String {
    format!("send --key my.key --carry-over --to {FRIEND} --amount {amount} {flags}")
}

fn with_payroll() -> Wallet {
    let wallet = Wallet::new();
    let rows = String::from_iter([1, 2, 3, 4].map(|it| format!("{FRIEND},{it}\n")));
    wallet.shell.write("pay.csv", format!("address,amount\n{rows}total,10\n"));
    wallet
}

/// Runs a command while the node takes no transfer, and returns what it prints.
fn leave_open(wallet: &Wallet, line: &str) -> String {
    wallet.refuse(Some("/v1/transfers"));
    let (printed, _) = wallet.failure(line);
    wallet.refuse(None);
    printed
}

fn pay_from_a_copy(wallet: &Wallet, nonce: u64) {
    let rival = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 99, nonce);
    wallet.chain().include(&[rival]);
}

fn first_transfer(wallet: &Wallet, file: &str) -> Transfer {
    serde_json::from_value(wallet.shell.json(file)["transfer"].take()).unwrap()
}

#[test]
fn payments_above_the_last_block_are_made_anew_in_any_order_and_those_below_are_not() {
    let mut wallet = Wallet::new();
    let mut lines = [send(1, "--name a"), send(2, "--once b"), send(3, ""), send(4, "--name d")];
    for line in &mut lines {
        let printed = wallet.shell.ok(line);
        if let Some(ticket) = printed.lines().find_map(|it| it.strip_prefix("ticket")) {
            *line = format!("send --key my.key --carry-over --resume {ticket}");
        }
    }
    leave_open(&wallet, &send(5, "--name e"));
    wallet.refound(2);
    wallet.shell.ok(&send(6, "--no-wait"));
    wallet.chain().forget_pending();
    wallet.shell.ok(&lines[3]);
    assert!(wallet.refusal(&send(3, "")).contains("may or may not be paid"));
    for _ in 0..2 {
        wallet.shell.ok(&send(5, "--name e"));
        lines.iter().rev().for_each(|line| drop(wallet.shell.ok(line)));
        assert_eq!(wallet.chain().paid_to(FRIEND), [6, 4, 5, 3, 2]);
    }
}

#[test]
fn copies_of_a_payroll_that_was_cut_in_two_pay_each_of_the_other_rows_once() {
    let mut wallet = with_payroll();
    wallet.chain().limit = 2;
    wallet.shell.ok(PAYROLL);
    wallet.shell.write("copy", wallet.shell.read("run"));
    wallet.refound(2);
    // The first copy is left with both rows on their way, and then a rival takes the nonce of one.
    assert_eq!(leave_open(&wallet, PAYROLL).matches(",paid,").count(), 2);
    let last = serde_json::from_value(wallet.shell.json("run")["more"][2]["transfer"].take());
    pay_from_a_copy(&wallet, 2);
    wallet.chain().include(&[last.unwrap()]);
    let results = wallet.shell.ok(&PAYROLL.replace("run", "copy --record other"));
    assert_eq!(wallet.shell.ok(PAYROLL), results);
    assert_eq!(wallet.chain().paid_to(FRIEND), [99, 4, 3]);
}

/// Within one chain id, the payment and its successor were then both valid.
#[test]
fn a_payment_is_made_once_though_a_stranger_sends_its_abandoned_successor() {
    let mut wallet = Wallet::new();
    leave_open(&wallet, &send(1, "--once invoice"));
    wallet.shell.write("copy", wallet.shell.read("invoice"));
    pay_from_a_copy(&wallet, 0);
    wallet.shell.ok(&send(1, "--once invoice"));
    let successor = first_transfer(&wallet, "invoice");

    wallet.refound(1);
    wallet.shell.ok(&send(1, "--once copy --record other"));
    wallet.shell.ok(&send(1, "--once invoice"));
    wallet.chain().include(&[successor]);
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
}

#[test]
fn a_payment_whose_nonce_the_old_chain_has_used_stays_open_until_the_old_blocks_are_read() {
    for is_paid in [true, false] {
        let (mut wallet, line) = (Wallet::new(), send(1, "--once invoice"));
        leave_open(&wallet, &line);
        match is_paid {
            true => wallet.chain().include(&[first_transfer(&wallet, "invoice")]),
            false => pay_from_a_copy(&wallet, 0),
        }
        let archive = wallet.refound(2);
        let said = wallet.refusal(&line);
        assert!(
            said.contains("may or may not be paid") && said.contains("earlier chain"),
            "{said}"
        );
        wallet.shell.ok(&send(2, ""));

        let read = wallet
            .shell
            .output(&format!("{line} --genesis old.json --api {} --stale", archive.url));
        assert_eq!(read.status.success(), is_paid, "{read:?}");
        wallet.shell.ok(&line);
        assert_eq!(wallet.chain().paid_to(FRIEND), if is_paid { &[2][..] } else { &[2, 1] });
    }
}

#[test]
fn a_lost_payment_is_not_made_anew_while_a_copy_may_have_paid_its_successor() {
    let mut wallet = Wallet::new();
    leave_open(&wallet, &send(1, "--once invoice"));
    wallet.shell.write("copy", wallet.shell.read("invoice"));
    pay_from_a_copy(&wallet, 0);
    // This command sees that it is lost, and stops before it signs.
    wallet.failure(&send(2, "--nonce 9"));
    wallet.shell.ok(&send(1, "--once copy --record other"));
    wallet.refound(3);
    assert!(wallet.refusal(&send(1, "--once invoice")).contains("earlier chain"));
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn a_loss_that_was_reported_to_its_caller_stays_one() {
    let mut wallet = Wallet::new();
    let printed = leave_open(&wallet, &send(1, ""));
    let resume = format!(
        "send --key my.key --carry-over --resume {}",
        printed.split_whitespace().last().unwrap()
    );
    pay_from_a_copy(&wallet, 0);
    assert!(wallet.failure(&resume).1.starts_with("error: not paid"));
    wallet.refound(1);
    assert!(wallet.failure(&resume).1.starts_with("error: not paid"));
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn a_copy_that_has_missed_a_whole_chain_pays_nothing_that_this_may_have_paid() {
    let mut wallet = Wallet::new();
    wallet.shell.ok(&send(1, "--once invoice"));
    wallet.shell.write("copy", wallet.shell.read("invoice"));
    wallet.refound(1);
    wallet.shell.ok(&send(1, "--once invoice"));
    let archive = wallet.refound(2);
    let copy = send(1, "--once copy --record other");
    assert!(wallet.refusal(&copy).contains("earlier chain"));
    wallet.shell.ok(&format!("{copy} --genesis old.json --api {} --stale", archive.url));
    assert_eq!(wallet.shell.ok(&copy), wallet.shell.ok(&send(1, "--once invoice")));
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn the_old_blocks_settle_a_payment_though_its_key_has_made_a_later_one_that_is_void() {
    for is_made_anew in [false, true] {
        let (mut wallet, line) = (Wallet::new(), send(1, "--once invoice"));
        leave_open(&wallet, &format!("{line} --record lost"));
        wallet.chain().include(&[first_transfer(&wallet, "invoice")]);
        leave_open(&wallet, &send(2, "--name later --new-folder"));
        let archive = wallet.refound(2);
        is_made_anew.then(|| wallet.shell.ok(&send(2, "--name later")));
        wallet.shell.ok(&format!("{line} --genesis old.json --api {} --stale", archive.url));
        wallet.shell.ok(&line);
        wallet.shell.ok(&send(2, "--name later"));
        assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
    }
}

#[test]
fn a_saved_payment_never_passes_the_keys_open_one_though_stale_answers_are_allowed() {
    let wallet = Wallet::new();
    leave_open(&wallet, &send(1, "--once invoice --record other"));
    wallet.shell.ok(&send(2, "--no-wait"));
    wallet.chain().forget_pending();
    let mut is_first = true;
    wallet.chain().refuses =
        Box::new(move |path| path == "/v1/transfers" && std::mem::take(&mut is_first));
    wallet.shell.fails(&send(1, "--once invoice --stale"), "must be settled first");
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn a_void_payment_bars_an_equal_one_however_long_ago_it_seemed_paid() {
    let (mut wallet, line) = (Wallet::new(), send(1, "--record record"));
    wallet.shell.ok(&line);
    let entry = last_entry(&wallet.shell, "record").unwrap();
    let mut saved = wallet.shell.json(&entry);
    saved["paid_ms"] = 1.into();
    wallet.shell.write(&entry, saved.to_string());
    wallet.refound(1);
    assert!(wallet.refusal(&line).contains("may or may not be paid"));
}

#[test]
fn nothing_is_made_anew_without_its_payers_word_nor_left_for_the_next_command() {
    let mut wallet = with_payroll();
    let lines = [send(5, "--name a"), PAYROLL.into()];
    lines.iter().for_each(|it| drop(wallet.shell.ok(it)));
    wallet.refound(1);
    for line in &lines {
        assert!(wallet.refusal(&line.replace(" --carry-over", "")).contains("--carry-over"));
    }
    wallet.shell.fails(&format!("{} --nonce 9", lines[0]), "next nonce is 0");
    wallet.shell.ok(&send(6, "--name next"));
    wallet.refusal(&lines[0].replace(" --carry-over", ""));
    assert_eq!(wallet.chain().paid_to(FRIEND), [6]);
    wallet.shell.ok(&lines[0]);
    assert_eq!(wallet.chain().paid_to(FRIEND), [6, 5]);
}

#[test]
fn the_nonce_of_an_account_that_was_declared_lost_proves_nothing() {
    for (earlier, terms) in [(0, ""), (0, "--within 1h"), (1, "")] {
        let (mut wallet, line) = (Wallet::new(), send(1, &format!("--name invoice {terms}")));
        wallet.switch();
        (0..earlier).for_each(|nonce| pay_from_a_copy(&wallet, nonce));
        wallet.shell.ok(&format!("{line} --no-wait --new-folder"));
        assert!(wallet.chain().paid_to(FRIEND).contains(&1));
        let height = wallet.chain().height();
        wallet.refound_with(height, Lost::Payer);
        wallet.switch();
        wallet.chain().deposit(FUNDS);
        // The account comes to the payment's nonce again.
        (0..earlier).for_each(|nonce| pay_from_a_copy(&wallet, nonce));
        for line in [&line, "cancel invoice --key my.key"] {
            assert!(wallet.refusal(line).contains("declared lost"));
        }
        assert!(!wallet.chain().paid_to(FRIEND).contains(&1));
    }
}

#[test]
fn the_loss_of_other_accounts_holds_up_no_payment_that_is_proven_unpaid() {
    for has_paid_before in [false, true] {
        let (mut wallet, line) = (Wallet::new(), send(1, "--name invoice"));
        has_paid_before.then(|| pay_from_a_copy(&wallet, 0));
        let height = wallet.chain().height();
        leave_open(&wallet, &format!("{line} --new-folder"));
        wallet.chain().step();
        wallet.refound_with(height + u64::from(has_paid_before), Lost::Others);
        wallet.shell.ok(&line);
        assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
    }
}

#[test]
fn a_payment_that_needs_the_new_chains_first_blocks_says_so_and_ends_the_retries() {
    let (mut wallet, line) = (Wallet::new(), send(1, "--name invoice"));
    wallet.shell.ok(&line);
    wallet.refound(1);
    pay_from_a_copy(&wallet, 0);
    wallet.chain().oldest = 2;
    assert!(wallet.refusal(&line).contains("keeps the history"));
    wallet.chain().oldest = 0;
    wallet.shell.ok(&line);
    assert_eq!(wallet.chain().paid_to(FRIEND), [99, 1]);
}

#[test]
fn a_payment_of_an_abandoned_block_is_not_confirmed_by_a_chain_that_keeps_its_height() {
    let (mut wallet, line) = (Wallet::new(), send(1, "--once invoice"));
    assert!(wallet.shell.ok(&line).contains("final at 2"));
    wallet.chain().forget_above(1);
    (0..3).for_each(|_| wallet.chain().step());
    wallet.refound(4);
    assert!(wallet.refusal(&line).contains("its block abandoned"));
    // Nor once the new chain has used its nonce.
    [2, 3].into_iter().for_each(|amount| drop(wallet.shell.ok(&send(amount, ""))));
    for line in [&line, "cancel invoice --key my.key"] {
        assert!(wallet.refusal(line).contains("its block abandoned"));
    }
}

/// `385e602` signed successors at random, so no other copy can tell them from equal payments.
#[test]
fn a_file_that_an_earlier_release_may_have_paid_is_not_made_anew() {
    let (mut wallet, line) = (Wallet::new(), send(1, "--once invoice"));
    let chain = *wallet.founded.genesis().chain_id();
    let [first, successor] =
        [0, 1].map(|nonce| wallet.key.unique_transfer(&chain, FRIEND, 1, nonce));
    wallet
        .shell
        .write("invoice", serde_json::json!({"transfer": first, "unused_at": 1}).to_string());
    pay_from_a_copy(&wallet, 0);
    wallet.chain().include(&[successor]);
    assert!(wallet.refusal(&line).contains("an earlier release may have made"));
    wallet.refound(3);
    assert!(wallet.refusal(&line).contains("an earlier release may have made"));
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}
