//! One folder of payments under several paths and on several machines, and one that is lost.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
};

use kestrel_ledger::Address;

use crate::{payers_chain::Wallet, shell::eventually, slow_disk::preload};

const FRIEND: Address = Address([7; 32]);

fn send(amount: u64, flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount {amount} {flags}")
}

/// Runs a command while the node takes nothing.
fn leave_open(wallet: &Wallet, folder: &str, line: &str) {
    wallet.chain().refuses = Box::new(|path| ["/v1/transfers", "/v1/bundles"].contains(&path));
    fs::create_dir_all(wallet.shell.path(folder)).unwrap();
    let line = line.replace("my.key", "../my.key --genesis ../genesis.json");
    let output = wallet.shell.command(&line).current_dir(wallet.shell.path(folder)).output();
    assert!(String::from_utf8_lossy(&output.unwrap().stderr).contains("may or may not be paid"));
    wallet.refuse(None);
}

#[test]
fn commands_take_turns_by_any_path_to_one_folder_and_with_those_of_d595354a() {
    let wallet = Wallet::new();
    let shell = &wallet.shell;
    shell.ok(&send(1, "--record first --name one"));
    // As with a mounted volume, the second worker shares nothing but the folder.
    fs::copy(shell.path("my.key"), shell.path("copy.key")).unwrap();
    symlink(shell.path("first.payments"), shell.path("second.payments")).unwrap();
    for (amount, lock) in [(2, "first.payments/lock"), (3, "second.lock")] {
        let held = File::options().create(true).append(true).open(shell.path(lock)).unwrap();
        held.lock().unwrap();
        let line = send(amount, &format!("--record second --name {amount}"));
        let mut waiting = shell.start(&line.replace("my.key", "copy.key"), "log");
        eventually(|| shell.read("log").contains("Waiting for another") || !waiting.is_running());
        assert!(!wallet.chain().paid_to(FRIEND).contains(&amount), "it did not wait for {lock}");
        drop(held);
        assert!(waiting.wait().success());
    }
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 3]);
}

#[test]
fn a_folder_whose_lock_cannot_be_made_confirms_old_payments_and_makes_no_new_one() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send(1, "--record record --name one"));
    fs::remove_file(wallet.shell.path("record.payments/lock")).unwrap();
    symlink("no/such/folder", wallet.shell.path("record.payments/lock")).unwrap();
    wallet.shell.ok(&send(1, "--record record --name one"));
    wallet.shell.fails(&send(2, "--record record --name two"), "cannot lock");
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
}

#[test]
fn a_machine_that_has_cached_a_names_absence_does_not_pay_it_again() {
    let mut wallet = Wallet::new();
    wallet.shell.ok(&send(1, "--name invoice-17"));
    preload(&mut wallet.shell, include_str!("cached_names.c"));
    wallet.shell.variables.push(("MISSED", "invoice-17".into()));
    wallet.shell.ok(&send(1, "--name invoice-17"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
}

#[test]
fn a_key_that_has_lost_its_folder_pays_no_name_until_its_owner_says_so() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send(1, "--record lost --name invoice"));
    assert!(wallet.refusal(&send(1, "--name invoice")).contains("--new-folder"));
    // Payments that need no folder go on, and do not make it pass for the old one.
    wallet.shell.ok(&send(2, ""));
    wallet.shell.ok(&send(3, "--once file"));
    assert!(wallet.refusal(&send(1, "--name invoice")).contains("--new-folder"));
    wallet.shell.ok(&send(4, "--name second --new-folder"));
    wallet.shell.ok(&send(5, "--name third"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 3, 4, 5]);
}

#[test]
fn no_file_of_once_stands_in_for_a_lost_folder() {
    let wallet = Wallet::new();
    let [first, named] = [send(1, "--once first"), send(2, "--name invoice --once second")];
    for line in [&first, &named] {
        wallet.shell.ok(&format!("{line} --record lost"));
    }
    fs::remove_file(wallet.shell.path("second")).unwrap();
    assert!(wallet.refusal(&named).contains("--new-folder"));
    wallet.shell.ok(&first);
    assert!(wallet.refusal(&send(2, "--name invoice")).contains("--new-folder"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2]);
}

#[test]
fn a_folder_that_may_lack_a_name_never_says_that_its_time_ran_out_unpaid() {
    let wallet = Wallet::new();
    wallet.switch();
    wallet.shell.ok(&send(1, "--name invoice --within 1h --record lost"));
    let line = send(1, "--name invoice --within 1s");
    assert!(!wallet.shell.output(&line).status.success());
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(wallet.refusal(&line).contains("--new-folder"));
    wallet.shell.ok(&send(2, ""));
    assert!(wallet.refusal(&line).contains("--new-folder"));
    wallet.exit(&format!("{line} --new-folder"), 5);
}

#[test]
fn a_cancel_refuses_a_name_that_two_payments_have_and_takes_the_file_that_it_names() {
    let wallet = Wallet::new();
    wallet.switch();
    leave_open(&wallet, "january", &send(50, "--once rent"));
    wallet.shell.ok("cancel january/rent --key my.key");
    leave_open(&wallet, "february", &send(51, "--once rent"));
    let (_, said) = wallet.exit("cancel rent --key my.key", 2);
    let open = said.lines().find(|it| it.contains("payment of 51")).unwrap();
    wallet.shell.ok(&format!("cancel {} --key my.key", open.split(": ").next().unwrap().trim()));
    wallet.shell.ok(&send(7, "--name coffee"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [7]);
}

#[test]
fn a_cancel_prints_a_payrolls_results_under_the_lines_of_its_file() {
    let wallet = Wallet::new();
    wallet.switch();
    let rows = format!("address,amount\n{FRIEND},1\n{FRIEND},2\n\n{FRIEND},3\ntotal,6\n");
    wallet.shell.write("pay.csv", rows);
    leave_open(&wallet, "may", "send --key my.key --csv ../pay.csv --once ../run --name may");
    let lines = |line: &str| {
        let printed = wallet.shell.ok(line);
        Vec::from_iter(printed.lines().map(|it| it.split(',').next().unwrap().to_owned()))
    };
    assert_eq!(lines("cancel may --key my.key"), ["line", "2", "3", "5"]);
    // Another machine has only the file of `--once`, which does not say.
    assert_eq!(lines("cancel run --key my.key --record elsewhere"), ["line", "", "", ""]);
}

#[test]
fn a_file_of_out_whose_nonce_is_used_does_not_pass_for_the_next_payment() {
    let wallet = Wallet::new();
    wallet.switch();
    for _ in 0..2 {
        wallet.shell.ok(&send(5, "--out rent"));
    }
    wallet.shell.ok("submit rent");
    assert!(wallet.refusal(&send(5, "--out rent")).contains("give --out a new file"));
    wallet.shell.ok(&send(5, "--out rent --nonce 0"));
}
