//! Shared accounts, and cancels.

use std::process::Command;

use kestrel_client::{Client, Run, TransferFate};
use tokio::runtime::Runtime;

use super::*;
use crate::shell::eventually;

#[test]
fn treasury_one_signer_fails_and_any_two_pay_once_from_that_account_alone() {
    let fleet = bank("", "");
    let (shell, payee) = (&fleet.shell, fleet.shell.ok("keygen payee.key"));
    let keys = ["a", "b", "c", "d"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let accounts = [("treasury", &keys[..3]), ("other", &keys[..2])].map(|(name, keys)| {
        shell.write(name, shell.ok(&format!("policy --threshold 2 {}", keys.join(" "))));
        shell.json(name)["address"].as_str().unwrap().to_owned()
    });
    shell.ok(&format!(
        "send --key {RICH} --to {} --amount 1000 --also {}:1000",
        accounts[0], accounts[1]
    ));
    shell.fails(&format!("policy --threshold 3 {} {}", keys[0], keys[1]), "a threshold from 1");
    let propose = |policy, file: &str| {
        format!("send --policy {policy} --to {payee} --amount 100 --reference wages --out {file}")
    };

    for (nonce, [one, other]) in [["a", "b"], ["b", "c"], ["c", "a"]].into_iter().enumerate() {
        let file = format!("{nonce}.json");
        let shown = shell.ok(&propose("treasury", &file));
        assert_eq!(
            field(&shown, "pays"),
            format!("100 to {payee} for \"wages\", with nonce {nonce}")
        );
        shell.write("copy", shell.read(&file));
        for _ in 0..2 {
            assert!(
                shell
                    .ok(&format!("sign {file} --key {one}.key"))
                    .starts_with(&shown[..shown.find("until").unwrap()])
            );
        }
        shell.fails(&format!("submit {file}"), "it lacks 1 signatures");
        shell.fails(&format!("sign {file} --key d.key"), "none of its signers");
        shell.ok(&format!("sign copy --key {other}.key"));
        let paid = shell.ok(&format!("submit {file} copy"));
        // Another pair seals the same payment, and a second try at writing it makes no new one.
        ["a", "b", "c"]
            .into_iter()
            .for_each(|it| drop(shell.ok(&format!("sign {file} --key {it}.key"))));
        let signed = shell.read(&file);
        assert_eq!(shell.output(&propose("treasury", &file)).status.code(), Some(4));
        assert_eq!(shell.read(&file), signed);
        let again = shell.ok(&format!("{} --nonce {nonce}", propose("treasury", &file)));
        assert_eq!(field(&again, "bundle"), field(&shown, "bundle"));
        assert_eq!(shell.ok(&format!("submit {file}")), paid);
    }
    shell.fails(&propose("other", "0.json"), "holds another payment");
    // Both keys may sign for the other account too, which has the same nonce.
    let mut lifted = shell.json("0.json");
    lifted["signatures"]
        .as_object_mut()
        .unwrap()
        .retain(|key, _| shell.ok("address c.key --hex") != *key);
    (lifted["policy"], lifted["from"]) = (shell.json("other"), accounts[1].clone().into());
    shell.write("lifted", lifted.to_string());
    shell.fails("submit lifted", "that signature is for something else");

    shell.ok(&format!("{} --key a.key --nonce 4", propose("treasury", "later")));
    shell.ok("sign later --key b.key");
    shell.ok("submit later --no-wait");
    shell.ok("cancel later --out cancel --key b.key");
    shell.ok("sign cancel --key c.key");
    shell.ok("submit cancel");
    never(shell, "submit later", "a cancel took its nonce");
    // A cancel that loses must not say of itself what would be taken for the payment's fate.
    shell.ok(&format!("{} --key a.key", propose("other", "swift")));
    shell.ok("cancel swift --out slow --key a.key");
    ["swift", "slow"].into_iter().for_each(|it| drop(shell.ok(&format!("sign {it} --key b.key"))));
    shell.ok("submit swift");
    shell.fails("submit slow", "this cancel has come too late");
    // Each bundle has four seals.
    assert_eq!(
        [&payee, &accounts[0], &accounts[1]].map(|it| balance(shell, it)),
        [400, 1000 - 3 * 105 - 10 - 6, 1000 - 105]
    );
}

/// The stated size is 100. `EARLIER_KESTREL` may name the command of `728ee5cb`, which then gets copies too.
#[test]
fn cancel_parked_payments_are_called_off_at_any_node_and_no_copy_pays() {
    let (count, fleet) = (size(20), bank("", ""));
    let (shell, runtime) = (&fleet.shell, Runtime::new().unwrap());
    let [payer, payee] = ["payer", "payee"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let spare = 2 * count as u64 + 20;
    fund(shell, &payer, 1001 * (count as u64 + 1) + spare);
    shell.write(
        "pay.csv",
        format!("address,amount\n{}", format!("{payee},1000\n").repeat(count + 1)),
    );
    let line =
        |file| format!("send --key payer.key --csv pay.csv --once {file} --record of-{file}");
    leave_open(shell, &format!("{} --total {}", line("run"), 1000 * (count + 1)), "/v1/transfers");
    shell.write("copy", shell.read("run"));
    // A copy of the key takes the first nonce and the funds, so the other rows are parked.
    shell.ok(&format!(
        "send --key payer.key --to {} --amount {}",
        shell.ok(&format!("address {RICH}")),
        1001 * (count + 1)
    ));
    let run: Run = serde_json::from_str(&shell.read("run")).unwrap();
    let (parked, node) = (
        Vec::from_iter(run.rows().skip(1).map(|it| it.transfer)),
        Client::new(&shell.api(0)).unwrap(),
    );
    assert_eq!(runtime.block_on(node.submit(&parked)).unwrap().accepted, count);
    eventually(|| {
        runtime.block_on(node.transfer(&parked[0].id())).ok() == Some(TransferFate::Parked)
    });
    // A single one waits behind them all, at another node.
    shell.ok(&format!(
        "send --key payer.key --to {payee} --amount 1000 --nonce {} --out single",
        count + 3
    ));
    shell.ok(&format!("submit single --no-wait --api {}", shell.api(2)));

    let results = timed("cancel", || shell.ok("cancel run --key payer.key --record of-run"));
    assert_eq!(results.matches(",never,").count(), count + 1);
    let output =
        shell.output(&format!("cancel single --key payer.key --api {}", shell.api(FOLLOWER)));
    let also = format!("ends any payment with a nonce from {} to {}", count + 1, count + 2);
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains(&also),
        "{output:?}"
    );

    fund(shell, &payer, 2000 * count as u64);
    for (file, old) in [("run", "old-run"), ("copy", "old-copy")] {
        shell.write(old, shell.read(file));
        assert_eq!(
            never(shell, &line(file), "a cancel took its nonce").matches(",never,").count(),
            count + 1
        );
        let Ok(program) = env::var("EARLIER_KESTREL") else { continue };
        let mut command = Command::new(program);
        let output = command.args(line(old).split(' ')).args([
            "--api",
            &shell.api(1),
            "--genesis",
            "net/genesis.json",
        ]);
        let output = output.current_dir(shell.path("")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("has not signed"), "{output:?}");
    }
    never(shell, "submit single", "a cancel took its nonce");
    assert_eq!(balance(shell, &payee), 0);
}

/// Only its second row lacks funds, so each later one would apply once the nonce before it is used.
#[test]
fn a_cancel_of_a_stuck_payroll_wakes_none_of_its_rows() {
    let (count, fleet) = (size(60), bank("", ""));
    let (shell, runtime) = (&fleet.shell, Runtime::new().unwrap());
    let [payer, payee] = ["payer", "payee"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let (large, small) = (1_000_000, count as u64 - 1);
    fund(shell, &payer, large + 30 * count as u64);
    let rows = format!("{payee},5\n{payee},{large}\n") + &format!("{payee},5\n").repeat(count - 2);
    shell.write("pay.csv", format!("address,amount\n{rows}total,{}\n", large + 5 * small));
    leave_open(
        shell,
        "send --key payer.key --csv pay.csv --once run --record of-run",
        "/v1/transfers",
    );
    let rich = shell.ok(&format!("address {RICH}"));
    shell.ok(&format!("send --key payer.key --to {rich} --amount {large}"));
    let run: Run = serde_json::from_str(&shell.read("run")).unwrap();
    let stuck = Vec::from_iter(run.rows().skip(1).map(|it| it.transfer));
    let apis = [0, 2].map(|it| shell.api(it));
    let nodes = apis.each_ref().map(|it| Client::new(it).unwrap());
    for (node, rows) in nodes.iter().flat_map(|node| stuck.chunks(4096).map(move |it| (node, it))) {
        assert_eq!(runtime.block_on(node.submit(rows)).unwrap().accepted, rows.len());
    }
    let is_parked = |node: &Client| {
        runtime.block_on(node.transfer(&stuck[0].id())).ok() == Some(TransferFate::Parked)
    };
    eventually(|| nodes.iter().all(is_parked));

    let cancel = format!("cancel run --key payer.key --record of-run --api {}", apis.join(","));
    let results = timed("cancel", || shell.ok(&cancel));
    assert_eq!((results.matches(",never,").count(), balance(shell, &payee)), (count, 0));
}
