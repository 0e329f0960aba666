//! Checkout, deadlines and payouts.

use std::{thread, time::Duration};

use super::*;
use crate::{shell::eventually, slow_disk::preload};

fn with_kills(shell: &mut Shell) -> impl Fn(&Shell, &str, usize) -> bool + Sync + use<> {
    preload(shell, include_str!("../killed_payers.c"));
    let library = shell.variables.pop().unwrap();
    move |shell, line, step| {
        let mut command = shell.command(line);
        let output =
            command.envs([library.clone(), ("KILL_AT", step.to_string())]).output().unwrap();
        assert!(output.status.code().is_none_or(|it| it == 0), "{output:?}");
        !output.status.success()
    }
}

/// The stated size is 1,000.
#[test]
fn checkout_equal_payments_to_one_address_match_by_reference_through_ten_kills() {
    let count = size(40);
    let mut fleet = bank(&format!("--block-limit {}", count.max(8) / 2), "");
    let is_killed = with_kills(&mut fleet.shell);
    let (shell, shop) = (&fleet.shell, fleet.shell.ok("keygen shop.key"));
    let invoices = Vec::from_iter((0..count).map(|it| format!("INV-{it:07}")));
    write_payroll(shell, "invoices.csv", invoices.iter().map(|it| (&*shop, 25, it.clone())));
    let line = format!("send --key {RICH} --csv invoices.csv --name invoices");
    let results = timed("checkout", || {
        // The later kills come once some of it is on its way, and before all is final.
        let kills = (0..)
            .map(|step| step % 8)
            .take(40)
            .filter(|it| is_killed(shell, &line, *it))
            .take(10)
            .count();
        assert_eq!(kills, 10);
        shell.ok(&line)
    });
    assert_eq!(results.matches(",paid,").count(), count);
    assert_eq!(references(shell, &shop), invoices);
    let fees: Value = shell.ok("fees --json").parse().unwrap();
    assert_eq!(number(&fees["total"]), 2 * count as u64 + 10);

    // The shop can pay the first part of this split, and not the second.
    let [seller, platform] = ["seller", "platform"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let split =
        format!("--to {seller} --amount 9 --reference sale --also {platform}:{}:cut", 25 * count);
    shell.fails(&format!("send --key shop.key {split}"), "the sender holds only");
    shell.ok(&format!("send --key shop.key {split} --out split.json"));
    let id = field(&shell.ok("submit split.json --no-wait"), "transfer").to_owned();
    let (path, height) = (format!("/v1/transfers/{id}"), fleet.height(0));
    eventually(|| {
        shell.get(0, &path).1["waits_for"]["funds"] == "32" && fleet.height(0) > height + 1
    });
    assert_eq!(balance(shell, &seller), 0);
    fund(shell, &shop, 32);
    shell.ok("submit split.json");
    assert_eq!([&shop, &seller, &platform].map(|it| balance(shell, it)), [0, 9, 25 * count as u64]);
    eventually(|| shell.get(1, &path).1["fee"] == "23");
    let found = shell.ok(&format!("transfer {id}"));
    assert!(found.contains("for      sale") && found.contains("for      cut"), "{found}");
    shell.fails(&format!("receipt {id}"), "give --part");
}

/// The stated size is a halt of 20 s.
#[test]
fn deadline_a_payment_in_a_halt_or_funded_late_is_proven_never_paid() {
    let mut fleet = bank("", "");
    let [shop, poor] = ["shop", "poor"].map(|it| fleet.shell.ok(&format!("keygen {it}.key")));
    let send =
        |name| format!("send --key {RICH} --to {shop} --amount 7 --reference order --name {name}");
    let first = format!("{} --within 5s", send("first"));
    leave_open(&fleet.shell, &first, "/v1/bundles");
    fleet
        .shell
        .ok(&format!("send --key poor.key --to {shop} --amount 5 --within 4s --out late.json"));
    fleet.shell.ok("submit late.json --no-wait");
    [2, 3].into_iter().for_each(|it| fleet.stop(it));
    let sender = fleet.shell.start(&first, "first.log");
    thread::sleep(Duration::from_secs(size(5) as u64));
    fleet.start([2, 3]);
    let shell = &fleet.shell;
    // A halt of over 30 s outlasts its patience.
    assert!(!timed("the proof after the halt", || sender.wait()).success());
    never(shell, &first, "its deadline has passed");
    fund(shell, &poor, 100);
    never(shell, "submit late.json", "its deadline has passed");

    assert_eq!(field(&shell.ok(&send("second")), "nonce"), "1");
    shell.ok(&format!("send --key poor.key --to {shop} --amount 5 --within 1m"));
    never(shell, &first, "its deadline has passed");
    never(shell, "submit late.json", "took its nonce");
    assert_eq!(balance(shell, &shop), 7 + 5);
}

/// The size is the rows of one run. A run takes about two blocks, so 1,000 make about 2,000 a second.
#[test]
fn payouts_four_workers_pay_each_once_though_one_is_killed() {
    let (count, mut fleet) = (size(25), bank("", ""));
    let (runs, is_killed) = (if count > 25 { 15 } else { 3 }, with_kills(&mut fleet.shell));
    let (shell, payee) = (&fleet.shell, fleet.shell.ok("keygen payee.key"));
    let workers = [0, 1, 2, 3].map(|it| shell.ok(&format!("keygen {it}.key")));
    let funds = 3 * runs * count + 10;
    let others = String::from_iter(workers[1..].iter().map(|it| format!(" --also {it}:{funds}")));
    shell.ok(&format!("send --key {RICH} --to {} --amount {funds}{others}", workers[0]));
    let reference = |worker, run, row| format!("w{worker}-{run:02}-{row:06}");
    let work = |worker: usize| {
        let pay = |run: usize| {
            let (name, began) = (format!("{worker}-{run}"), Instant::now());
            write_payroll(
                shell,
                &name,
                (0..count).map(|row| (&*payee, 1, reference(worker, run, row))),
            );
            let repeats = run.checked_sub(1).map(|it| format!("--repeats {worker}-{it}"));
            let line = format!(
                "send --key {worker}.key --csv {name} --name {name} {}",
                repeats.unwrap_or_default()
            );
            assert!(worker > 0 || is_killed(shell, &line, 7 + run % 3));
            shell.ok(&line);
            began.elapsed()
        };
        (0..runs).map(pay).max().unwrap()
    };
    let began = Instant::now();
    let slowest = thread::scope(|scope| {
        [0, 1, 2, 3].map(|it| scope.spawn(move || work(it))).map(|it| it.join().unwrap())
    });
    println!(
        "{:.0} a second, slowest runs {slowest:.2?}",
        (4 * runs * count) as f64 / began.elapsed().as_secs_f64()
    );
    let all = (0..4).flat_map(|worker| {
        (0..runs).flat_map(move |run| (0..count).map(move |row| reference(worker, run, row)))
    });
    assert!(references(shell, &payee).into_iter().eq(all));
}
