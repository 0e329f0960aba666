//! What `kestrel send` says of its payments is true of them, whichever step fails.

use std::fs;

use kestrel_client::{Client, Payment, Sent, VerifyingClient};
use kestrel_ledger::{Action, Address, Transfer, testing::candidate};
use serde_json::json;

use crate::{
    payers_chain::{FUNDS, Wallet},
    proxy::Proxy,
    shell::eventually,
};

const FRIEND: Address = Address([7; 32]);
const PAYROLL: &str = "send --key my.key --csv pay.csv --once run";

fn send(flags: &str) -> String {
    format!("send --key my.key --to {FRIEND} --amount 10 {flags}")
}

fn with_payroll(amounts: &[u64]) -> Wallet {
    let wallet = Wallet::new();
    let rows = String::from_iter(amounts.iter().map(|it| format!("{FRIEND},{it}\n")));
    wallet.shell.write("pay.csv", format!("address,amount\n{rows}"));
    wallet
}

/// Runs the payroll while the node takes no transfer, and returns what it has saved.
fn save_payroll(wallet: &Wallet, flags: &str) -> Vec<Transfer> {
    wallet.refuse(Some("/v1/transfers"));
    wallet.failure(&format!("{PAYROLL} {flags}"));
    wallet.refuse(None);
    let run = wallet.shell.json("run");
    let rows = [&run].into_iter().chain(run["more"].as_array().into_iter().flatten());
    rows.map(|row| serde_json::from_value(row["transfer"].clone()).unwrap()).collect()
}

/// A copy of the key pays with the first nonce.
fn pay_from_a_copy(wallet: &Wallet, amount: u64) {
    let rival = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, amount, 0);
    wallet.chain().include(&[rival]);
}

#[test]
fn an_earlier_payment_that_stays_open_is_not_passed_off_as_this_commands() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--no-wait"));
    wallet.refuse(Some("/v1/accounts"));
    let (printed, said) = wallet.failure(&send(""));
    assert!(printed.is_empty() && said.starts_with("error: nothing new was sent"), "{said}");
    assert!(!said.contains("--resume") && !said.contains("may or may not be paid"), "{said}");
    wallet.refuse(None);
    wallet.shell.ok(&send(""));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 10]);
}

#[test]
fn a_paid_payroll_is_called_paid_whatever_fails() {
    let wallet = with_payroll(&[1, 2, 3]);
    let results = wallet.shell.ok(PAYROLL);
    for route in ["/v1/status", "/v1/accounts"] {
        wallet.refuse(Some(route));
        let (printed, said) = wallet.failure(PAYROLL);
        assert!(printed.trim() == results && said.contains("was paid in block 2"), "{said}");
    }
    wallet.shell.write("pay.csv", "address,amount\nnobody,1\n");
    wallet.shell.fails(PAYROLL, "with 3 paid and 0 open");
}

#[test]
fn a_saved_payroll_is_not_sent_once_the_funds_no_longer_suffice() {
    // Enough is left for the rows whose nonces are free, but not also for the one that has lost its own.
    for record in ["--record other", ""] {
        let wallet = with_payroll(&[FUNDS / 4; 4]);
        save_payroll(&wallet, record);
        pay_from_a_copy(&wallet, 1);
        let (_, said) = wallet.failure(PAYROLL);
        assert!(said.contains("holds only"), "{said}");
        assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
        assert_eq!(wallet.shell.output(&send("")).status.success(), !record.is_empty());
    }
}

#[test]
fn copies_of_a_key_with_one_record_take_turns() {
    let wallet = Wallet::new();
    let shell = &wallet.shell;
    fs::copy(shell.path("my.key"), shell.path("copy.key")).unwrap();
    // The first command stays in its turn for as long as a node of its own holds back a reply.
    let release = shell.path("release");
    let slow = wallet.another_node(move |path, _| {
        eventually(|| path != "/v1/transfers" || release.exists());
        None
    });
    let first = shell.start(&send(&format!("--record record --api {}", slow.url)), "first");
    eventually(|| shell.read("first").contains("nonce"));
    let mut second = shell.start(&send("--record record").replace("my.key", "copy.key"), "second");
    eventually(|| shell.read("second").contains("Waiting") || !second.is_running());
    shell.write("release", "");
    assert!(first.wait().success() && second.wait().success());
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 10]);
}

#[test]
fn an_outcome_that_its_file_could_not_take_outlasts_the_block_and_later_payments() {
    let wallet = Wallet::new();
    let (file, away) = (wallet.shell.path("invoice"), wallet.shell.path("away"));
    let (blocked, kept) = (file.clone(), away.clone());
    wallet.chain().refuses = Box::new(move |path| {
        if path == "/v1/transfers" && blocked.is_file() {
            fs::rename(&blocked, &kept).and_then(|()| fs::create_dir(&blocked)).unwrap();
        }
        false
    });
    let first = wallet.shell.output(&send("--once invoice"));
    wallet.refuse(None);
    wallet.shell.ok(&send(""));
    fs::remove_dir(&file).and_then(|()| fs::rename(&away, &file)).unwrap();
    wallet.chain().oldest = 3;
    assert!(wallet.shell.ok(&send("--once invoice")).ends_with("final at 2"));
    assert!(first.status.success() && first.stderr.starts_with(b"warning: "), "{first:?}");
    assert_eq!(wallet.shell.json("invoice")["paid_at"], 2);
}

#[test]
fn a_payment_whose_block_was_abandoned_is_made_again_before_it_is_called_final() {
    for (rivals, has_digest) in [(&[][..], true), (&[11], true), (&[11], false)] {
        let wallet = Wallet::new();
        wallet.shell.ok(&send("--once invoice"));
        let mut invoice = wallet.shell.json("invoice");
        invoice.as_object_mut().unwrap().retain(|name, _| has_digest || name != "block");
        wallet.shell.write("invoice", invoice.to_string());
        wallet.chain().abandon_above(1);
        rivals.iter().for_each(|amount| pay_from_a_copy(&wallet, *amount));
        wallet.chain().step();
        for _ in 0..2 {
            wallet.shell.ok(&send("--once invoice"));
            assert_eq!(wallet.chain().paid_to(FRIEND), [rivals, &[10]].concat());
        }
    }
}

#[test]
fn an_abandoned_payment_is_not_called_final_once_the_block_in_its_place_is_dropped() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    wallet.chain().abandon_above(1);
    pay_from_a_copy(&wallet, 11);
    wallet.chain().oldest = 3;
    let (printed, said) = wallet.failure(&send("--once invoice"));
    assert!(!printed.contains("final") && said.contains("may or may not be paid"), "{said}");
    assert_eq!(wallet.chain().paid_to(FRIEND), [11]);
}

#[test]
fn a_key_goes_on_paying_after_its_last_payments_were_abandoned() {
    // Without the flag it first waits for the chain to reach the height that its record has seen.
    let accept = "--accept-abandoned";
    for (last, flag, height) in
        [("", "", 4), ("--no-wait", "", 3), ("", accept, 2), ("--no-wait", accept, 2)]
    {
        let wallet = Wallet::new();
        wallet.shell.ok(&send(""));
        wallet.shell.ok(&send(last));
        wallet.chain().step();
        wallet.chain().abandon_above(1);
        let printed = wallet.shell.ok(&send(&format!("--no-wait {flag}")));
        let ticket = printed.rsplit(' ').next().unwrap();
        assert!(
            wallet
                .shell
                .ok(&format!("send --key my.key --resume {ticket}"))
                .ends_with(&format!("at {height}"))
        );
        assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
    }
}

/// An open payment of 1 in the files `run` and `copy`, whose nonce the key's record saw taken in block 2.
fn with_lost_copies() -> Wallet {
    let wallet = Wallet::new();
    let transfer = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 1, 0);
    let saved = json!({"transfer": transfer, "unused_at": 1, "no_successor_from": 0, "knows_successors": true});
    for file in ["run", "copy"] {
        wallet.shell.write(file, saved.to_string());
    }
    wallet.shell.ok(&send(""));
    wallet
}

fn pay_lost(flags: &str) -> String {
    send(&format!("--once {flags}")).replace(" 10 ", " 1 ")
}

#[test]
fn a_successor_skips_no_nonce_for_a_payment_that_was_abandoned() {
    for (before, after) in [(None, None), (None, Some("")), (Some("--no-wait"), None)] {
        let wallet = with_lost_copies();
        wallet.shell.ok(&send(""));
        before.inspect(|it| drop(wallet.shell.ok(&send(it))));
        wallet.chain().abandon_above(2);
        wallet.chain().step();
        wallet.shell.ok(&pay_lost("run --record other"));
        after.inspect(|it| drop(wallet.shell.ok(&send(it))));
        let paid = wallet.chain().paid_to(FRIEND);
        assert_eq!(paid[..2], [10, 1]);
        wallet.shell.ok(&pay_lost("copy"));
        assert_eq!(wallet.chain().paid_to(FRIEND), paid);
    }
}

#[test]
fn a_payment_that_was_signed_at_an_abandoned_height_is_settled() {
    for (is_sent_by_a_stranger, flag, height) in
        [(false, "", 7), (false, "--accept-abandoned", 2), (true, "", 2)]
    {
        let wallet = with_payroll(&[1, 2]);
        (0..5).for_each(|_| wallet.chain().step());
        let transfers = save_payroll(&wallet, "");
        wallet.chain().abandon_above(1);
        if is_sent_by_a_stranger {
            wallet.chain().include(&transfers);
            (0..9).for_each(|_| wallet.chain().step());
        }
        let results = wallet.shell.ok(&format!("{PAYROLL} {flag}"));
        assert_eq!(results.matches(&format!(",paid,{height},")).count(), 2, "{results}");
    }
}

#[test]
fn copies_of_a_file_pay_once_though_the_loss_of_its_nonce_is_abandoned() {
    for is_successor_paid in [true, false] {
        let wallet = with_payroll(&[1, 2]);
        let transfers = save_payroll(&wallet, "");
        wallet.shell.write("copy", wallet.shell.read("run"));
        pay_from_a_copy(&wallet, 11);
        wallet.chain().include(&transfers[1..]);
        let run = wallet.shell.path("run");
        wallet.chain().refuses = Box::new(move |path| {
            let has_successor = fs::read_to_string(&run).unwrap().contains(r#""nonce":"2""#);
            path == "/v1/transfers" && has_successor && !is_successor_paid
        });
        assert_eq!(wallet.shell.output(PAYROLL).status.success(), is_successor_paid);
        wallet.refuse(None);

        wallet.chain().abandon_above(1);
        let results = wallet.shell.ok(&PAYROLL.replace("run", "copy --record other"));
        assert_eq!(wallet.shell.ok(PAYROLL), results);
        assert_eq!(wallet.chain().paid_to(FRIEND), [1, 2]);
    }
}

/// A known issue (`docs/known-issues.md`): the original and its successor are both valid again.
#[test]
#[should_panic(expected = "paid [1, 1]")]
fn a_payment_is_made_once_though_a_stranger_sends_its_abandoned_successor() {
    let wallet = with_payroll(&[1]);
    save_payroll(&wallet, "");
    pay_from_a_copy(&wallet, 11);
    wallet.shell.ok(PAYROLL);
    let successor = serde_json::from_value(wallet.shell.json("run")["transfer"].clone()).unwrap();

    wallet.chain().abandon_above(1);
    wallet.shell.ok(PAYROLL);
    assert_eq!(wallet.chain().paid_to(FRIEND), [1]);
    wallet.chain().include(&[successor]);
    let paid = wallet.chain().paid_to(FRIEND);
    assert!(paid == [1], "paid {paid:?}");
}

#[test]
fn the_keys_next_command_sends_no_successor_whose_loss_is_abandoned() {
    let wallet = with_payroll(&[1]);
    save_payroll(&wallet, "");
    wallet.shell.write("copy", wallet.shell.read("run"));
    pay_from_a_copy(&wallet, 11);
    let run = wallet.shell.path("run");
    wallet.chain().refuses = Box::new(move |path| {
        path == "/v1/transfers" && fs::read_to_string(&run).unwrap().contains(r#""nonce":"1""#)
    });
    wallet.failure(PAYROLL);
    wallet.refuse(None);

    wallet.chain().abandon_above(1);
    wallet.shell.ok(&PAYROLL.replace("run", "copy --record other"));
    wallet.shell.ok(&format!("send --key my.key --to {} --amount 10", Address([8; 32])));
    let paid = wallet.chain().paid_to(FRIEND);
    assert!(paid == [1], "paid {paid:?}");
}

/// The payment loses nonce 0 at height 2. Its successor skips nonce 1, which the key used at height 3,
/// and stays open. Then the file and a copy of it are run on the chain up to `kept`.
fn check_open_successor(kept: u64) {
    let wallet = with_payroll(&[1]);
    save_payroll(&wallet, "");
    wallet.shell.write("copy", wallet.shell.read("run"));
    pay_from_a_copy(&wallet, 11);
    wallet.shell.ok(&format!("send --key my.key --to {} --amount 10", Address([8; 32])));
    assert_eq!(save_payroll(&wallet, "")[0].nonce, 2);

    wallet.chain().abandon_above(kept);
    wallet.shell.ok(&PAYROLL.replace("run", "copy --record other"));
    wallet.shell.ok(PAYROLL);
    let paid = wallet.chain().paid_to(FRIEND);
    assert!(paid == [11, 1], "paid {paid:?}");
}

#[test]
fn copies_of_a_file_pay_once_though_an_open_successor_has_skipped_a_nonce() {
    check_open_successor(3);
}

#[test]
fn copies_of_a_file_pay_once_though_the_block_of_a_skipped_nonce_is_abandoned() {
    check_open_successor(2);
}

#[test]
fn a_payment_under_an_abandoned_set_is_in_doubt_until_the_caller_accepts_that() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    let mut chain = wallet.founded.clone();
    let change = chain.change(Action::Add(candidate(4)));
    let mut invoice = wallet.shell.json("invoice");
    invoice["checkpoint"]["set"] = json!(chain.step().set.apply(&[change], 1).unwrap());
    wallet.shell.write("invoice", invoice.to_string());
    wallet.chain().abandon_above(1);
    wallet.shell.fails(&send("--once invoice"), "may or may not be paid");
    wallet.shell.fails(&send("--once invoice"), "pass --accept-abandoned");

    wallet.shell.ok(&send("--once invoice --accept-abandoned"));
    wallet.shell.ok(&send("--once invoice"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_payment_whose_first_save_fails_after_the_file_has_changed_is_sent_by_no_command() {
    const NO_FOLDER_SYNC: &str = "#include <errno.h>\n#include <sys/stat.h>\n
        int fsync(int fd) { struct stat it; fstat(fd, &it); errno = EIO; return -S_ISDIR(it.st_mode); }";
    let mut wallet = Wallet::new();
    crate::slow_disk::preload(&mut wallet.shell, NO_FOLDER_SYNC);
    let (printed, said) = wallet.failure(&send("--record record"));
    assert!(printed.is_empty() && said.starts_with("error: nothing was sent"), "{said}");
    assert!(wallet.shell.path("record").exists());
    wallet.shell.variables.pop();
    wallet.shell.ok(&send("--record record"));
    assert_eq!(wallet.chain().paid_to(FRIEND), [10]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_key_pays_where_only_a_file_that_is_open_for_writing_can_be_locked() {
    use std::os::unix::fs::PermissionsExt;
    const AS_ON_NFS: &str = "#include <errno.h>\n#include <fcntl.h>\n
        int flock(int fd, int how) { errno = EBADF; return -((fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY); }";
    let mut wallet = Wallet::new();
    crate::slow_disk::preload(&mut wallet.shell, AS_ON_NFS);
    for mode in [0o600, 0o400] {
        fs::set_permissions(wallet.shell.path("my.key"), fs::Permissions::from_mode(mode)).unwrap();
        wallet.shell.ok(&send(""));
    }
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 10]);
}

#[test]
fn rows_in_kept_blocks_are_paid_though_the_first_rows_blocks_are_dropped() {
    let wallet = with_payroll(&[1; 20]);
    let transfers = save_payroll(&wallet, "");
    wallet.chain().limit = 2;
    wallet.chain().include(&transfers);
    wallet.chain().oldest = 5;
    let (printed, _) = wallet.failure(PAYROLL);
    assert_eq!([",open,", ",paid,"].map(|it| printed.matches(it).count()), [6, 14]);

    let node = Client::new(&wallet.node.url).unwrap();
    let mut client = VerifyingClient::new(node, wallet.founded.genesis());
    let payments = transfers.into_iter().map(|transfer| Payment { transfer, unused_at: 1 });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let sent = runtime.block_on(client.send_all(&Vec::from_iter(payments))).unwrap();
    let are_paid = sent.iter().map(|it| matches!(it, Sent::Paid(_)));
    assert!(are_paid.eq((0..20).map(|row| row >= 6)), "{sent:?}");
}

/// Their commands recorded a payment before they printed its id, so its caller may run it again.
#[test]
fn an_earlier_releases_payment_stops_its_own_command_also_after_another_has_settled_it() {
    let wallet = Wallet::new();
    let transfer = wallet.key.transfer(wallet.founded.genesis().chain_id(), FRIEND, 10, 0);
    let payment = json!({"transfer": transfer, "unused_at": 1});
    wallet.shell.write("record", format!(r#"{{"payment": {payment}, "stage": "signed"}}"#));
    let (own, other) = (send("--record record"), send("--record record").replace(" 10 ", " 11 "));
    wallet.shell.fails(&other, "nothing new was sent");
    wallet.shell.ok(&other);
    wallet.shell.fails(&own, "whose command did not finish, is paid in block 2");
    assert_eq!(wallet.chain().paid_to(FRIEND), [10, 11]);
}

#[test]
fn an_answer_from_before_a_deposit_does_not_have_a_payment_refused() {
    let wallet = Wallet::new();
    let old = wallet.chain().fresh_answer().to_string();
    let replaying =
        Proxy::inventing(move |path| path.contains("/accounts/").then(|| old.clone().into()));
    wallet.chain().deposit(5);
    let api = format!("--api {},{}", replaying.url, wallet.node.url);
    wallet.shell.ok(&format!("send --key my.key --to {FRIEND} --amount {} {api}", FUNDS + 5));
}
