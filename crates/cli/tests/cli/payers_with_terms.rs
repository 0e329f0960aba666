//! Payments with references, deadlines and several parts are each made once, and cancelled ones never.

#[cfg(target_os = "linux")]
mod at_random;

use kestrel_ledger::{Address, Transfer, testing::account_key};

use crate::payers_chain::{FUNDS, Wallet};

const FRIEND: Address = Address([7; 32]);
const PLATFORM: Address = Address([8; 32]);
const PAYROLL: &str = "send --key my.key --csv pay.csv --once run";

fn switched() -> Wallet {
    let wallet = Wallet::new();
    wallet.switch();
    wallet
}

fn send(amount: u64, flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount {amount} {flags}")
}

/// Runs a command while the node takes nothing.
fn leave_open(wallet: &Wallet, line: &str) {
    wallet.chain().refuses = Box::new(|path| ["/v1/transfers", "/v1/bundles"].contains(&path));
    assert!(wallet.failure(line).1.contains("may or may not be paid"));
    wallet.refuse(None);
}

/// A copy of the key pays `amount` to somebody else.
fn rival(wallet: &Wallet, nonce: u64, amount: u64) {
    let chain = wallet.founded.genesis().chain_id();
    wallet.chain().include(&[wallet.key.transfer(chain, Address([9; 32]), amount, nonce)]);
}

fn write_payroll(wallet: &Wallet, columns: &str, rows: &[(u64, &str)]) {
    let total: u64 = rows.iter().map(|it| it.0).sum();
    let rows =
        String::from_iter(rows.iter().map(|(amount, more)| format!("{FRIEND},{amount},{more}\n")));
    wallet.shell.write("pay.csv", format!("address,amount,{columns}\n{rows}total,{total}\n"));
}

fn references(wallet: &Wallet) -> Vec<String> {
    let all = wallet.chain().transfers().concat();
    all.iter()
        .filter(|it| it.to == FRIEND)
        .filter_map(Transfer::reference)
        .map(|it| it.to_string())
        .collect()
}

#[cfg(target_os = "linux")]
#[test]
fn each_kind_is_paid_once_after_a_kill_at_any_step() {
    let mut wallet = switched();
    crate::slow_disk::preload(&mut wallet.shell, include_str!("killed_payers.c"));
    let mut payees = (1000..).map(|it| account_key(it).address());
    for (flags, paid) in [
        ("--to TO --amount 3 --reference a --name TO", &[3][..]),
        ("--to TO --amount 3 --within 1h --once TO", &[3]),
        ("--to TO --amount 3 --also TO:4:b --name TO", &[3, 4]),
        ("--to TO --amount 3 --reference a --also TO:4", &[3, 4]),
        ("--csv pay.csv --total 15 --name TO", &[1, 2, 3, 4, 5]),
    ] {
        for step in 0.. {
            let to = payees.next().unwrap().to_string();
            let rows =
                "address,amount,reference,split\nTO,1,,\nTO,2,a,\nTO,3,,x\nTO,4,b,x\nTO,5,,\n";
            wallet.shell.write("pay.csv", rows.replace("TO", &to));
            let line = format!("send --key my.key {}", flags.replace("TO", &to));
            let first =
                wallet.shell.command(&line).env("KILL_AT", step.to_string()).output().unwrap();
            let second = wallet.shell.output(&line);
            let is_refused = !flags.ends_with(" TO") && second.status.code() == Some(4);
            assert!(second.status.success() || is_refused, "{line}: {second:?}");
            assert_eq!(wallet.chain().paid_to(to.parse().unwrap()), paid, "{flags} at step {step}");
            if first.status.success() {
                assert!(step >= 8, "only {step} steps were seen");
                break;
            }
        }
    }
}

#[test]
fn references_tell_equal_payments_apart_and_a_name_keeps_its_terms() {
    let wallet = switched();
    for reference in ["a", "b"] {
        wallet.shell.ok(&send(5, &format!("--reference {reference}")));
    }
    assert!(wallet.refusal(&send(5, "--reference a")).contains("for \"a\", which is paid"));
    wallet.shell.ok(&send(6, "--name plain"));
    wallet.shell.ok(&send(7, "--name order --reference c"));
    for (amount, flags) in [
        (6, "--name plain --reference c"),
        (6, "--name plain --within 5s"),
        (7, "--name order"),
        (7, "--name order --reference d"),
    ] {
        wallet.shell.rejects(&send(amount, flags), "holds another payment");
    }
    wallet.shell.rejects(&send(1, &format!("--reference {}", "x".repeat(39))), "up to 38");
    wallet.shell.rejects(&send(1, &format!("--also {FRIEND}:1 ").repeat(16)), "1 to 16");
    assert_eq!(references(&wallet), ["a", "b", "c"]);
}

#[test]
fn a_deadline_counts_from_the_first_try_although_that_could_sign_nothing() {
    let wallet = switched();
    let lines = ["--name late", "--once late.json"].map(|it| send(FUNDS + 1, it));
    for line in &lines {
        wallet.exit(&format!("{line} --within 2s"), 1);
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    wallet.chain().deposit(2 * FUNDS);
    for (line, code) in lines.iter().zip([5, 2]) {
        for flags in ["--within 2s", "--within 1h", ""] {
            assert!(wallet.exit(&format!("{line} {flags}"), code).1.contains("ran out"));
        }
    }
    wallet.shell.ok(&send(5, "--once late.json --within 1h"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [5]);
}

#[test]
fn before_the_switch_terms_are_refused_and_a_payrolls_columns_mean_nothing_for_good() {
    let wallet = Wallet::new();
    wallet.shell.rejects(&send(1, "--reference a"), "need protocol 3");
    write_payroll(&wallet, "reference", &[(2, "May"), (3, "caf\u{e9}")]);
    leave_open(&wallet, PAYROLL);
    wallet.switch();
    assert_eq!(wallet.shell.ok(PAYROLL).matches(",paid,").count(), 2);
    assert!(wallet.refusal(&PAYROLL.replace("run", "again")).contains("--repeats"));
    wallet.shell.rejects(&PAYROLL.replace("run", "again --repeats run"), "line 3: a reference is");
    assert_eq!(wallet.chain().paid_to(FRIEND), [2, 3]);
}

#[test]
fn a_payroll_with_a_doubtful_reference_or_split_pays_nobody() {
    let wallet = switched();
    for (rows, why) in [
        (&[(1, "x,a"), (1, ",b"), (1, "x,c")][..], "must follow each other"),
        (&[(1, "x,a"); 17], "at most 16"),
        (&[(1, ",INV 17, part 2")], "more fields than the header"),
        (&[(1, ",1.23457E+11")], "has rounded"),
    ] {
        write_payroll(&wallet, "split,reference", rows);
        wallet.shell.rejects(PAYROLL, why);
    }
    let cut = format!("address,amount,reference\n{FRIEND},1,INV-1");
    wallet.shell.write("pay.csv", &cut);
    wallet.shell.rejects(&format!("{PAYROLL} --total 1"), "may be cut short");
    for end in ["\n", "\r", "\r\n"] {
        wallet.shell.write("pay.csv", cut.replace(",1,", &format!(",{},", FUNDS + 1)) + end);
        wallet.shell.fails(&format!("{PAYROLL} --total {}", FUNDS + 1), "holds only");
    }
    write_payroll(&wallet, "reference", &[(1, "=1+1"), (2, "'007"), (3, "")]);
    let results = wallet.shell.ok(PAYROLL);
    assert_eq!(
        Vec::from_iter(results.lines().map(|it| it.rsplit(',').next().unwrap())),
        ["reference", "'=1+1", "'007", ""]
    );
    assert_eq!(references(&wallet), ["=1+1", "007"]);
}

#[test]
fn copies_of_a_split_that_has_lost_its_first_nonce_pay_it_once_and_the_rows_behind_it_too() {
    let wallet = switched();
    write_payroll(
        &wallet,
        "split,reference",
        &[(1, "x,a"), (2, "x,b"), (3, "x,c"), (4, ",d"), (5, "y,e"), (6, "y,f")],
    );
    leave_open(&wallet, PAYROLL);
    wallet.shell.write("copy", wallet.shell.read("run"));
    rival(&wallet, 0, 1);
    let results = wallet.shell.ok(PAYROLL);
    assert_eq!(wallet.shell.ok(&PAYROLL.replace("run", "copy --record other")), results);
    assert_eq!(references(&wallet), ["d", "e", "f", "a", "b", "c"]);

    let line = send(7, &format!("--also {PLATFORM}:8 --once order"));
    leave_open(&wallet, &line);
    wallet.shell.write("copy", wallet.shell.read("order"));
    rival(&wallet, 9, 1);
    wallet.shell.ok(&line.replace("order", "copy --record third"));
    wallet.shell.ok(&line);
    assert_eq!(wallet.chain().paid_to(PLATFORM), [8]);
}

#[test]
fn a_split_that_is_left_open_after_it_has_lost_its_first_nonce_does_not_hold_up_its_key() {
    let (wallet, split) = (switched(), send(1, &format!("--also {FRIEND}:2 --name split")));
    leave_open(&wallet, &split);
    rival(&wallet, 0, 1);
    leave_open(&wallet, &split);
    wallet.shell.ok(&send(3, "--name next"));
    wallet.shell.ok(&split);
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 3]);
}

/// Nothing that the copy reads tells of the cancel.
#[test]
fn no_copy_pays_after_a_refounding_that_has_voided_its_cancel() {
    let (mut wallet, line) = (switched(), send(1, "--once order"));
    leave_open(&wallet, &line);
    wallet.shell.write("copy", wallet.shell.read("order"));
    wallet.shell.ok("cancel order --key my.key");
    wallet.refound(1);
    wallet.switch();
    wallet.refusal(&line.replace("order", "copy --record other"));
    assert!(wallet.chain().paid_to(FRIEND).is_empty(), "a copy has paid");
}

#[test]
fn a_voided_cancel_is_not_vouched_for_and_made_again_it_ends_every_copy_or_is_too_late() {
    for is_late in [false, true] {
        let (mut wallet, line) = (switched(), send(1, "--carry-over --once order"));
        let copy = line.replace("order", "copy --record other");
        leave_open(&wallet, &line);
        ["copy", "beside"].iter().for_each(|it| wallet.shell.write(it, wallet.shell.read("order")));
        wallet.shell.ok("cancel order --key my.key");
        wallet.refound(1);
        wallet.switch();
        leave_open(&wallet, "cancel order --key my.key");
        for file in ["order", "beside"] {
            assert!(wallet.refusal(&line.replace("order", file)).contains("cancel it again"));
        }
        wallet.shell.ok(&send(2, "--name next"));
        if is_late {
            wallet.shell.ok(&copy);
            wallet.shell.fails("cancel order --key my.key", "too late");
            assert_eq!(wallet.chain().paid_to(FRIEND), [2, 1]);
        } else {
            wallet.shell.ok("cancel order --key my.key");
            [&line, &copy].into_iter().for_each(|it| drop(wallet.exit(it, 5)));
            assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
        }
    }
}

#[test]
fn a_payment_with_a_deadline_is_never_signed_anew_and_frees_its_key() {
    let mut wallet = switched();
    let [lapsing, losing, kept, undone] =
        [1, 2, 3, 4].map(|it| send(it, &format!("--carry-over --within 5s --name {it}")));
    wallet.chain().full_until = 20;
    assert!(wallet.exit(&lapsing, 5).1.contains("its deadline has passed"));
    wallet.chain().full_until = 0;
    leave_open(&wallet, &losing);
    rival(&wallet, 0, 1);
    assert!(wallet.exit(&losing, 5).1.contains("took its nonce"));
    wallet.shell.ok(&kept);
    let height = wallet.chain().height();
    wallet.shell.ok(&undone);
    wallet.refound(height);
    wallet.switch();
    for _ in 0..2 {
        wallet.shell.ok(&kept);
        assert!(wallet.exit(&undone, 5).1.contains("has ended without it"));
        [&lapsing, &losing].into_iter().for_each(|it| drop(wallet.exit(it, 5)));
        wallet.shell.ok(&send(9, "--name next"));
    }
    assert_eq!(wallet.chain().paid_to(FRIEND), [9]);
}

#[test]
fn a_bundle_that_the_old_chain_has_lost_is_made_once_on_the_new_with_its_terms() {
    let mut wallet = switched();
    let line = send(1, &format!("--carry-over --reference a --also {FRIEND}:2:b --once order"));
    wallet.shell.ok(&line);
    wallet.shell.write("copy", wallet.shell.read("order"));
    wallet.refound(1);
    wallet.switch();
    // It has the same nonce and salt there, and must not take the old block for its own.
    leave_open(&wallet, &line);
    assert!(wallet.shell.json("order").get("paid_at").is_none());
    wallet.shell.ok(&line);
    wallet.shell.ok(&line.replace("order", "copy --record other"));
    wallet.shell.ok(&line);
    assert_eq!(references(&wallet), ["a", "b"]);
}

#[test]
fn a_cancel_ends_every_copy_also_of_a_payment_that_had_lost_its_nonce() {
    for has_lost in [false, true] {
        let (mut wallet, line) = (switched(), send(1, "--carry-over --once order"));
        leave_open(&wallet, &line);
        wallet.shell.write("copy", wallet.shell.read("order"));
        has_lost.then(|| rival(&wallet, 0, 1));
        for _ in 0..2 {
            assert!(wallet.shell.ok("cancel order --key my.key").contains("never will be"));
        }
        // `728ee5cb` would sign anew what a file calls lost.
        assert!(wallet.shell.json("order").get("lost").is_none());
        assert!(wallet.exit(&line, 5).1.contains("a cancel took its nonce"));
        wallet.exit(&line.replace("order", "copy --record other"), 5);
        wallet.shell.ok(&send(2, "--name next"));
        wallet.shell.fails("cancel next --key my.key", "too late");
        assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
        wallet.refound(1);
        wallet.switch();
        // A copy that has not seen the cancel could be paid on this chain.
        assert!(wallet.refusal(&line).contains("cancel it again"));
        wallet.shell.ok("cancel order --key my.key");
        wallet.exit(&line, 5);
        assert!(wallet.chain().paid_to(FRIEND).is_empty());
    }
}

#[test]
fn a_payroll_that_lacks_funds_blocks_its_key_only_until_it_is_cancelled() {
    let wallet = switched();
    write_payroll(&wallet, "note", &[(100, ""); 40]);
    leave_open(&wallet, PAYROLL);
    rival(&wallet, 0, FUNDS - 50);
    wallet.shell.fails(&send(1, "--name next"), "must be settled first");
    assert_eq!(wallet.shell.ok("cancel run --key my.key").matches(",never,").count(), 40);
    wallet.chain().deposit(FUNDS);
    assert_eq!(wallet.exit(PAYROLL, 5).0.matches(",never,").count(), 40);
    wallet.shell.ok(&send(1, "--name next"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
}

#[test]
fn a_cancelled_payroll_is_not_paid_by_a_copy_whose_folder_knows_the_payments_that_took_its_nonces()
{
    let wallet = switched();
    write_payroll(&wallet, "note", &[(100, ""); 3]);
    leave_open(&wallet, PAYROLL);
    wallet.shell.write("copy", wallet.shell.read("run"));
    for amount in 1..=5 {
        wallet.shell.ok(&send(amount, "--record other"));
    }
    wallet.shell.ok("cancel run --key my.key");
    wallet.exit(&PAYROLL.replace("run", "copy --record other"), 5);
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 3, 4, 5]);
}

#[test]
fn a_successor_that_was_refused_or_signed_for_a_failed_cancel_is_not_sent_by_the_next_command() {
    let line = send(1, "--nonce 0 --name invoice");
    for refused in [&line, "cancel invoice --key my.key"] {
        let wallet = switched();
        leave_open(&wallet, &line);
        rival(&wallet, 0, FUNDS);
        assert!(!wallet.shell.output(refused).status.success());
        wallet.chain().deposit(FUNDS);
        assert!(!wallet.shell.output(&line).status.success());
        wallet.shell.ok(&send(2, "--name next"));
        assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
    }
}

#[test]
fn a_signer_that_fails_amid_successors_leaves_no_row_that_a_cancel_misses() {
    let wallet = switched();
    write_payroll(&wallet, "reference", &[(100, "a"), (200, "b"), (300, "c")]);
    leave_open(&wallet, PAYROLL);
    wallet.shell.write("copy", wallet.shell.read("run"));
    (0..3).for_each(|nonce| rival(&wallet, nonce, 1));
    let der = format!("302e020100300506032b657004220420{}", wallet.shell.read("my.key"));
    wallet.shell.write("my.der", hex::decode(der).unwrap());
    let sign_once = format!(
        "[ $1 = address ] && echo {} && exit; [ -e input ] && exit 1; cat > input; \
         openssl pkeyutl -sign -rawin -keyform DER -inkey my.der -in input | od -An -v -tx1",
        hex::encode(wallet.key.address().0)
    );
    wallet.shell.write("device", sign_once);
    let mut command = wallet.shell.command(&PAYROLL.replace("--key my.key", "--record bank"));
    let said = command.args(["--signer", "sh device"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("`sign` failed"), "{said:?}");
    wallet.shell.ok("cancel run --key my.key");
    wallet.exit(&PAYROLL.replace("run", "copy --record other"), 5);
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn a_cancel_ends_the_whole_wave_of_which_an_earlier_release_has_saved_a_part() {
    let wallet = switched();
    write_payroll(&wallet, "note", &[(100, ""); 3]);
    leave_open(&wallet, &format!("{PAYROLL} --record lost"));
    wallet.shell.write("copy", wallet.shell.read("run"));
    (0..3).for_each(|nonce| rival(&wallet, nonce, 1));
    leave_open(&wallet, &format!("{PAYROLL} --record lost"));
    let mut half = wallet.shell.json("run");
    half["more"] = wallet.shell.json("copy")["more"].take();
    for (row, height) in half["more"].as_array_mut().unwrap().iter_mut().zip(3..) {
        row["lost"] = serde_json::json!({"paid": false, "height": height});
    }
    wallet.shell.write("run", half.to_string());
    wallet.shell.ok("cancel run --key my.key");
    wallet.exit(&PAYROLL.replace("run", "copy --record other"), 5);
    assert!(wallet.chain().paid_to(FRIEND).is_empty());
}

#[test]
fn on_a_new_chain_a_cancel_ends_only_its_own_payment_of_those_that_are_made_anew() {
    for terms in ["", "--reference a"] {
        let mut wallet = switched();
        let [unwanted, owed, late] =
            [1, 2, 3].map(|it| send(it, &format!("{terms} --carry-over --once order{it}")));
        [&unwanted, &owed, &late].into_iter().for_each(|it| drop(wallet.shell.ok(it)));
        wallet.shell.write("copy", wallet.shell.read("order1"));
        wallet.refound(1);
        wallet.switch();
        rival(&wallet, 0, 1);
        wallet.shell.ok("cancel order1 --key my.key");
        wallet.shell.ok(&owed);
        let new = send(4, "--name new");
        leave_open(&wallet, &new);
        wallet.shell.ok("cancel new --key my.key");
        wallet.shell.ok(&late);
        for line in [&unwanted, &unwanted.replace("order1", "copy --record other"), &new] {
            wallet.exit(line, 5);
        }
        assert_eq!(wallet.chain().paid_to(FRIEND), [2, 3]);
    }
}

#[test]
fn on_a_new_chain_a_cancel_spares_a_payment_that_differs_only_in_its_reference_or_a_later_part() {
    let also = |amount| format!("--also {PLATFORM}:{amount}");
    for terms in [["--reference ann".into(), "--reference bob".into()], [also(5), also(6)]] {
        let mut wallet = switched();
        let [unwanted, owed] =
            [0, 1].map(|it| send(1, &format!("{} --carry-over --once order{it}", terms[it])));
        [&unwanted, &owed].into_iter().for_each(|it| drop(wallet.shell.ok(it)));
        wallet.refound(1);
        wallet.switch();
        wallet.shell.ok("cancel order0 --key my.key");
        wallet.shell.ok(&owed);
        wallet.exit(&unwanted, 5);
        assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
    }
}

#[test]
fn a_bundle_waits_for_a_new_chains_switch_and_does_not_hold_up_its_key() {
    let (mut wallet, line) = (switched(), send(1, "--carry-over --reference a --name order"));
    wallet.shell.ok(&line);
    wallet.refound(1);
    wallet.shell.rejects(&line, "protocol 3");
    wallet.shell.ok(&send(2, "--name next"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
    wallet.switch();
    wallet.shell.ok(&line);
    assert_eq!(wallet.chain().paid_to(FRIEND), [2, 1]);
}

#[test]
fn a_cancel_whose_payment_lapses_first_does_not_end_the_keys_next_one() {
    let wallet = switched();
    leave_open(&wallet, &send(1, "--within 30s --name late"));
    let last_height = wallet.chain().height() + 29;
    wallet.chain().full_until = last_height + 3;
    wallet.shell.ok("cancel late --key my.key");
    wallet.shell.ok(&send(2, "--name next"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [2]);
}

#[test]
fn the_manuals_loop_ends_on_what_no_retry_can_mend() {
    let wallet = switched();
    write_payroll(&wallet, "note", &[(1, "")]);
    wallet.shell.rejects(&format!("{PAYROLL} --total 2"), "total");
    wallet.shell.rejects(&PAYROLL.replace("my.key", "gone.key"), "gone.key");
    let address = hex::encode(wallet.key.address().0);
    wallet.shell.write("device", format!("[ $1 = address ] && echo {address}"));
    let with_device = PAYROLL.replace("--key my.key", "--record bank");
    let mut command = wallet.shell.command(&with_device);
    let locked = command.args(["--signer", "sh device"]).output().unwrap();
    assert_eq!(locked.status.code(), Some(2), "{locked:?}");

    let saved = send(2, "--nonce 0 --name saved");
    leave_open(&wallet, &saved);
    rival(&wallet, 0, 1);
    for line in [saved, send(3, "--nonce 0 --name new")] {
        wallet.shell.rejects(&line, "next nonce is 1");
    }
    wallet.shell.fails(&send(3, "--nonce 2 --name new"), "next nonce is 1");
}
