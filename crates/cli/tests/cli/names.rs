//! A name pays once, and what may be a second try at an earlier payment is refused.

use std::fs;

use kestrel_ledger::{Address, unix_ms};

use crate::payers_chain::{Wallet, last_entry};

const FRIEND: Address = Address([7; 32]);

fn send(flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount 10 {flags}")
}

/// The exit code of a command that runs in a folder of its own.
fn run_in(wallet: &Wallet, folder: &str, line: &str) -> i32 {
    fs::create_dir_all(wallet.shell.path(folder)).unwrap();
    let mut command =
        wallet.shell.command(&line.replace("my.key", "../my.key --genesis ../genesis.json"));
    command.current_dir(wallet.shell.path(folder)).output().unwrap().status.code().unwrap()
}

#[test]
fn a_name_pays_once_from_any_folder_and_never_for_other_rows() {
    let wallet = Wallet::new();
    let long = "é/..".repeat(100);
    for name in ["invoice", "Invoice", &long] {
        for folder in ["a", "b"] {
            assert_eq!(run_in(&wallet, folder, &send(&format!("--name {name}"))), 0);
        }
    }
    wallet.shell.rejects(&send("--name invoice").replace(" 10 ", " 11 "), "holds another payment");
    assert_eq!(wallet.chain().paid_to(FRIEND), [10; 3]);
}

#[test]
fn a_files_name_is_not_paid_again_from_another_folder_or_once_the_file_is_gone() {
    let wallet = Wallet::new();
    assert_eq!(run_in(&wallet, "a", &send("--once invoice")), 0);
    for file in ["invoice", "./invoice", &wallet.shell.path("b/invoice").to_string_lossy()] {
        assert_eq!(run_in(&wallet, "b", &send(&format!("--once {file}"))), 4);
    }
    fs::remove_file(wallet.shell.path("a/invoice")).unwrap();
    assert_eq!(run_in(&wallet, "a", &send("--once invoice")), 4);
    assert_eq!(run_in(&wallet, "b", &send("--once invoice --name invoice")), 0);
    assert_eq!(run_in(&wallet, "b", &send("--once invoice")), 0);
    assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
    assert_eq!(run_in(&wallet, "c", &send("--once invoice --name another")), 0);
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 10]);
}

#[test]
fn one_base_name_serves_payments_that_differ_in_their_rows_or_in_the_folders_that_are_typed() {
    let wallet = Wallet::new();
    for _ in 0..2 {
        for (folder, amount) in [("a", " 1 "), ("b", " 2 "), ("c", " 3 ")] {
            assert_eq!(run_in(&wallet, folder, &send("--once order").replace(" 10 ", amount)), 0);
            wallet.shell.ok(&send(&format!("--once {folder}/rent")));
        }
    }
    assert_eq!(run_in(&wallet, "d", &send("--once order").replace(" 10 ", " 3 ")), 4);
    fs::create_dir(wallet.shell.path("d/c")).unwrap();
    assert_eq!(run_in(&wallet, "d", &send("--once c/rent")), 4);
    assert_eq!(run_in(&wallet, "d", &send("--once rent")), 4);
    assert!(wallet.shell.ok(&send("--name b/rent")).ends_with("final at 5"));
    wallet.shell.rejects(&send("--once a/rent --name b/rent"), "holds another payment");
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 10, 2, 10, 3, 10]);
}

#[test]
fn an_equal_payment_without_a_name_is_refused_while_the_earlier_is_open_and_for_a_day() {
    for first in ["", "--no-wait", "--name first", "--once first"] {
        let wallet = Wallet::new();
        wallet.chain().shows_the_time = true;
        wallet.shell.ok(&send(&format!("--record record {first}")));
        let (entry, again) =
            (last_entry(&wallet.shell, "record").unwrap(), send("--record record"));
        assert!(wallet.refusal(&again).contains("is paid in block 2"));
        wallet.shell.ok(&again.replace(" 10 ", " 11 "));
        for (minutes, code) in [(24 * 60 - 1, 4), (24 * 60 + 1, 0)] {
            let mut saved = wallet.shell.json(&entry);
            saved["paid_ms"] = (unix_ms() - minutes * 60_000).into();
            wallet.shell.write(&entry, saved.to_string());
            assert_eq!(wallet.shell.output(&again).status.code(), Some(code));
        }
        assert_eq!(wallet.chain().paid_to(FRIEND), [10, 11, 10]);
    }
}

#[test]
fn a_payment_that_is_proven_unpaid_bars_no_equal_one_and_one_that_is_unproven_does() {
    for is_dropped in [false, true] {
        let wallet = Wallet::new();
        wallet.refuse(Some("/v1/transfers"));
        wallet.failure(&send(""));
        wallet.refuse(None);
        let rival = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 11, 0);
        wallet.chain().include(&[rival]);
        wallet.chain().oldest = 3 * u64::from(is_dropped);
        if is_dropped {
            assert!(wallet.refusal(&send("")).contains("may or may not be paid"));
        }
        wallet.shell.ok(&send(if is_dropped { "--name another" } else { "" }));
        assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
    }
}

#[test]
fn a_payroll_with_an_earlier_runs_rows_must_name_the_newest_such_run() {
    let wallet = Wallet::new();
    let pay = |flags: &str| format!("send --key my.key --csv pay.csv {flags}");
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},1\n{FRIEND},2\ntotal,3\n"));
    wallet.shell.ok(&pay("--once may.run"));
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},2\n{FRIEND},1\ntotal,3\n"));
    assert!(wallet.refusal(&pay("--name june")).contains("--repeats may.run"));
    let results = wallet.shell.ok(&pay("--name june --repeats may.run"));
    assert!(wallet.refusal(&pay("--once june.run --repeats may.run")).contains("--repeats june"));
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},2\n{FRIEND},1\n"));
    assert_eq!(wallet.shell.ok(&pay("--name june")), results);
    wallet.shell.fails_with(2, &pay("--name july --repeats june"), "pass --total");
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 2, 1]);
}

#[test]
fn equal_payments_with_names_do_not_lengthen_the_lists_that_each_command_reads() {
    let wallet = Wallet::new();
    for name in 0..20 {
        wallet.shell.ok(&send(&format!("--record record --name {name}")));
    }
    let lists = fs::read_dir(wallet.shell.path("record.payments/index")).unwrap();
    let read =
        |list: fs::DirEntry| fs::read_to_string(list.path()).unwrap().matches("place").count();
    assert_eq!(lists.map(|it| read(it.unwrap())).sum::<usize>(), 2);
    wallet.refusal(&send("--record record"));
}

#[test]
fn a_payment_whose_file_is_gone_is_kept_in_the_folder() {
    let wallet = Wallet::new();
    wallet.refuse(Some("/v1/transfers"));
    wallet.failure(&send("--once invoice"));
    wallet.refuse(None);
    fs::remove_file(wallet.shell.path("invoice")).unwrap();
    wallet.shell.ok(&send("--name next").replace(" 10 ", " 11 "));
    assert!(wallet.refusal(&send("--once invoice")).contains("add --name invoice"));
    assert!(wallet.shell.ok(&send("--once invoice --name invoice")).ends_with("final at 2"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 11]);
}

/// As on a full disk, or when another release or machine has finished the payment.
#[test]
fn a_path_that_is_used_again_gets_no_old_receipt_though_the_folder_has_missed_the_success() {
    let wallet = Wallet::new();
    wallet.refuse(Some("/v1/transfers"));
    wallet.failure(&send("--once invoice"));
    wallet.refuse(None);
    wallet.shell.ok(&send("--once invoice --record elsewhere"));
    fs::remove_file(wallet.shell.path("invoice")).unwrap();
    wallet.refusal(&send("--once invoice"));
}

#[test]
fn a_payroll_is_always_waited_for_and_may_name_the_earlier_run_by_any_path() {
    let wallet = Wallet::new();
    let pay = |flags: &str| format!("send --key my.key --csv pay.csv {flags}");
    wallet.shell.write("pay.csv", format!("address,amount\n{FRIEND},1\n{FRIEND},2\ntotal,3\n"));
    wallet.shell.rejects(&pay("--name may --no-wait"), "cannot be used with");
    wallet.shell.ok(&pay("--once ./may"));
    wallet.shell.ok(&pay("--once june --repeats ./may"));
    wallet
        .shell
        .ok(&pay(&format!("--once july --repeats {}", wallet.shell.path("june").display())));
    assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2, 1, 2, 1, 2]);
}

#[cfg(target_os = "linux")]
#[test]
fn an_equal_payment_without_a_name_is_refused_though_the_clock_has_jumped_by_two_days() {
    const AHEAD: &str = "#include <sys/syscall.h>\n#include <time.h>\n#include <unistd.h>\n
        int clock_gettime(clockid_t clock, struct timespec *now) {
            int failed = syscall(SYS_clock_gettime, clock, now);
            now->tv_sec += 2 * 86400 * (clock == CLOCK_REALTIME); return failed; }";
    let mut wallet = Wallet::new();
    wallet.chain().shows_the_time = true;
    wallet.shell.ok(&send(""));
    crate::slow_disk::preload(&mut wallet.shell, AHEAD);
    wallet.shell.output(&send(""));
    let paid = wallet.chain().paid_to(FRIEND);
    assert!(paid == [10], "paid {paid:?}");

    let mut wallet = Wallet::new();
    wallet.chain().shows_the_time = true;
    crate::slow_disk::preload(&mut wallet.shell, &AHEAD.replace("+=", "-="));
    wallet.shell.ok(&send(""));
    wallet.shell.variables.retain(|it| it.0 != "LD_PRELOAD");
    assert_eq!(wallet.shell.output(&send("")).status.code(), Some(4));
}
