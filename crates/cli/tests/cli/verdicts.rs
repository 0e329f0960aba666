//! What `kestrel send` says of its payments is true of them, whichever step fails.

use std::fs;

use kestrel_client::{Client, Payment, Sent, VerifyingClient};
use kestrel_ledger::{Address, Transfer, testing::account_key};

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
    let total: u64 = amounts.iter().sum();
    wallet.shell.write("pay.csv", format!("address,amount\n{rows}total,{total}\n"));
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
    wallet.shell.ok(&send("--no-wait").replace(" 10 ", " 11 "));
    wallet.refuse(Some("/v1/accounts"));
    let (printed, said) = wallet.failure(&send(""));
    assert!(printed.is_empty() && said.starts_with("error: nothing new was sent"), "{said}");
    assert!(!said.contains("--resume") && !said.contains("may or may not be paid"), "{said}");
    wallet.refuse(None);
    wallet.shell.ok(&send(""));
    assert_eq!(wallet.chain().paid_to(FRIEND), [11, 10]);
}

#[test]
fn a_saved_outcome_is_reported_only_after_a_poll_and_is_never_called_unsent() {
    let wallet = with_payroll(&[1, 2, 3]);
    let results = wallet.shell.ok(PAYROLL);
    for route in ["/v1/status", "/v1/accounts", "/v1/poll"] {
        wallet.refuse(Some(route));
        let (printed, said) = wallet.failure(PAYROLL);
        assert!(!printed.contains("paid") && said.contains("may or may not be paid"), "{said}");
    }
    assert_eq!(wallet.shell.ok(&format!("{PAYROLL} --stale")), results);
    wallet.shell.write("pay.csv", "address,amount\nnobody,1\n");
    wallet.shell.fails_with(2, PAYROLL, "may or may not be paid");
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
    let mut second =
        shell.start(&send("--record record --name second").replace("my.key", "copy.key"), "second");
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
    wallet.shell.ok(&send("--name next"));
    fs::remove_dir(&file).and_then(|()| fs::rename(&away, &file)).unwrap();
    wallet.chain().oldest = 3;
    assert!(wallet.shell.ok(&send("--once invoice")).ends_with("final at 2"));
    assert!(first.status.success() && first.stderr.starts_with(b"warning: "), "{first:?}");
    assert_eq!(wallet.shell.json("invoice")["paid_at"], 2);
}

#[test]
fn a_saved_digest_that_a_header_contradicts_is_an_error() {
    let wallet = Wallet::new();
    wallet.shell.ok(&send("--once invoice"));
    wallet.chain().forget_above(1);
    pay_from_a_copy(&wallet, 11);
    wallet.chain().oldest = 3;
    let (printed, said) = wallet.failure(&send("--once invoice"));
    assert!(!printed.contains("final") && said.contains("may or may not be paid"), "{said}");
    assert_eq!(wallet.chain().paid_to(FRIEND), [11]);
}

/// The payment loses nonce 0, and its successor skips nonce 1, which the key has used since.
#[test]
fn copies_of_a_file_pay_once_though_an_open_successor_has_skipped_a_nonce() {
    let wallet = with_payroll(&[1]);
    save_payroll(&wallet, "");
    wallet.shell.write("copy", wallet.shell.read("run"));
    pay_from_a_copy(&wallet, 11);
    wallet.shell.ok(&format!("send --key my.key --to {} --amount 10", Address([8; 32])));
    assert_eq!(save_payroll(&wallet, "")[0].nonce, 2);

    wallet.shell.ok(&PAYROLL.replace("run", "copy --record other"));
    wallet.shell.ok(PAYROLL);
    let paid = wallet.chain().paid_to(FRIEND);
    assert!(paid == [11, 1], "paid {paid:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn whichever_sync_fails_a_payment_is_either_given_its_ticket_or_sent_by_no_command() {
    const FAILING_SYNC: &str = "#include <errno.h>\n#include <stdlib.h>\n
        int fsync(int fd) { static int syncs; const char *at = getenv(\"FAIL_AT\"); errno = EIO;
            return -(at && syncs++ >= atoi(at)); }";
    let mut wallet = Wallet::new();
    crate::slow_disk::preload(&mut wallet.shell, FAILING_SYNC);
    for (step, to) in (1000..).map(|it| account_key(it).address()).enumerate() {
        let line = format!("send --key my.key --to {to} --amount 10");
        let output = wallet.shell.command(&line).env("FAIL_AT", step.to_string()).output().unwrap();
        let [printed, said] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        match printed.lines().find_map(|it| it.strip_prefix("ticket")) {
            _ if output.status.success() => {
                return assert!(step > 8 && said.starts_with("warning"), "{said}");
            }
            Some(ticket) => {
                assert!(said.contains("--resume"), "{said}");
                // Nor may a later command send it unsynced, since a power cut could leave no trace of it.
                let resume = format!("send --key my.key --resume {ticket}");
                let again = wallet.shell.command(&resume).env("FAIL_AT", "0").output().unwrap();
                assert!(
                    !again.status.success() && wallet.chain().paid_to(to).is_empty(),
                    "{again:?}"
                );
                wallet.shell.ok(&resume);
            }
            None => {
                assert!(said.starts_with("error: nothing new was sent"), "{said}");
                wallet.shell.ok(&send(&format!("--name {step}")));
                assert!(wallet.chain().paid_to(to).is_empty());
                wallet.shell.ok(&line);
            }
        }
        assert_eq!(wallet.chain().paid_to(to), [10]);
    }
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
        wallet.shell.ok(&send(&format!("--name {mode}")));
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
