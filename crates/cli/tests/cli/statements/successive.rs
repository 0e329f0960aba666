//! One statement after another with a file of anchors, and other commands that share a file.

use std::{
    fs::File,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

/// Pays 1, 2 and so on up to `count` to each address, in one payroll.
fn pay(shell: &Shell, addresses: &[String], count: u64) {
    let rows = addresses.iter().flat_map(|to| (1..=count).map(move |it| format!("{to},{it}\n")));
    let total = addresses.len() as u64 * count * (count + 1) / 2;
    shell.write("in.csv", format!("address,amount\n{}total,{total}\n", String::from_iter(rows)));
    let name = rand::random::<u64>();
    shell.ok(&format!("send --key net/spenders/0.key --csv in.csv --name {name}"));
}

/// A row's height and place.
fn place(row: &str) -> Value {
    row.split(',').skip(1).take(2).map(|it| it.parse::<u64>().unwrap()).collect()
}

fn places(shell: &Shell, line: &str) -> Vec<Value> {
    let rows = shell.ok(&format!("statement {line} --csv"));
    rows.lines().skip(1).map(place).collect()
}

/// Runs the commands while their file is locked, so that all have begun before any can end. Returns what each printed.
fn at_once(shell: &Shell, file: &str, lines: &[String]) -> Vec<String> {
    let lock = File::open(shell.path(file)).unwrap();
    lock.lock().unwrap();
    let log = |at| format!("{at}.log");
    let commands =
        Vec::from_iter(lines.iter().enumerate().map(|(at, it)| shell.start(it, &log(at))));
    (0..lines.len())
        .for_each(|at| eventually(|| shell.read(&log(at)).contains("Waiting for another")));
    drop(lock);
    commands.into_iter().for_each(|it| assert!(it.wait().success()));
    (0..lines.len()).map(|at| shell.read(&log(at))).collect()
}

#[test]
fn joined_statements_equal_the_ledger_whatever_else_is_run_with_their_file() {
    let fleet = network("");
    let shell = &fleet.shell;
    let shops = ["a", "b", "c"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let daily = shops.each_ref().map(|it| format!("{it} --anchors anchors.json"));
    let mut joined = daily.each_ref().map(|it| places(shell, it));
    let mut random = StdRng::seed_from_u64(1);
    for day in 0..8 {
        // Never the same twice, which would be taken for a second try.
        let count = 2 + day + 8 * random.random_range(0..9);
        pay(shell, &shops, count);
        for (line, joined) in daily.iter().zip(&mut joined) {
            // None of these gives the first row that is due.
            match random.random_range(0..5) {
                0 => {
                    drop(places(shell, &format!("{line} --last {}", random.random_range(1..count))))
                }
                1 => drop(places(shell, &format!("{line} --month 2001-02"))),
                2 => drop(places(shell, &format!("{line} --from-height 1000000"))),
                3 => {
                    let mut command = shell.command(&format!("statement {line} --csv"));
                    let (reader, writer) = std::io::pipe().unwrap();
                    drop(reader);
                    assert!(!command.stdout(writer).output().unwrap().status.success());
                }
                _ => joined.extend(places(shell, line)),
            }
        }
        if day == 7 || random.random_bool(0.5) {
            // Each account's job runs twice.
            let lines =
                Vec::from_iter((0..6).map(|at| format!("statement {} --csv", daily[at % 3])));
            for (at, printed) in at_once(shell, "anchors.json", &lines).iter().enumerate() {
                let rows = printed.lines().filter(|it| it.matches(',').count() == 9).skip(1);
                joined[at % 3].extend(rows.map(place));
            }
        }
    }
    let top = fleet.height(FOLLOWER).max(fleet.height(0));
    eventually(|| fleet.height(0) >= top);
    for (shop, joined) in shops.iter().zip(joined) {
        let ledger = truth(shell, &shop.parse().unwrap(), top);
        assert_eq!(joined, Vec::from_iter(ledger.iter().map(|it| json!([it[0], it[1]]))));
    }
}

#[test]
fn no_statement_or_page_claims_a_block_or_a_month_that_it_has_only_in_part() {
    let fleet = network("");
    let (shell, shop) = (&fleet.shell, fleet.shell.ok("keygen shop.key"));
    let line = format!("{shop} --anchors anchors.json");
    statement(shell, &line);
    let also = format!("--also {shop}:2 --also {shop}:3");
    shell.ok(&format!("send --key net/spenders/0.key --to {shop} --amount 1 {also}"));
    let (rows, remarks) = statement(shell, &format!("{line} --last 2"));
    assert!(rows.len() == 2 && remarks.contains("That block may have more"), "{remarks}");
    assert!(!remarks.contains("none is missing"), "{remarks}");
    assert!(statement(shell, &format!("{line} --last 3")).1.contains("none is missing"));
    // That one had all that were due.
    assert!(statement(shell, &line).0.is_empty());

    let month = a_month_of(shell, &shop);
    let is_running =
        |month| statement(shell, &format!("{shop} --month {month}")).1.contains("is not over");
    assert_eq!([&*month, "2001-02"].map(is_running), [true, false]);

    let height = places(shell, &shop)[0][0].as_u64().unwrap();
    let within = format!("after={height}.0");
    for (query, is_named) in
        [("limit=2", false), ("after=0&limit=2", false), (&within, false), ("limit=4", true)]
    {
        let mut page = Value::Null;
        eventually(|| {
            page = shell.get(FOLLOWER, &format!("/v1/accounts/{shop}/payments?{query}")).1;
            page["searched"].is_array()
        });
        let range = &page["searched"][0];
        let names = (range["from"].as_u64()..=range["to"].as_u64()).contains(&Some(height));
        assert_eq!(names, is_named, "{query}: {page}");
    }

    // It adds a row to its first page, and is listed twice.
    static HAS_LIED: AtomicBool = AtomicBool::new(false);
    let liar = Proxy::lying(&shell.api(FOLLOWER), "/payments", |reply| {
        let mut page: Value = serde_json::from_slice(&reply).unwrap();
        if page["payments"].is_array() && !HAS_LIED.swap(true, SeqCst) {
            for list in ["payments", "receipts"] {
                let last = page[list][2].clone();
                page[list].as_array_mut().unwrap().push(last);
            }
        }
        page.to_string().into_bytes()
    });
    let rows = statement(shell, &format!("{shop} --api {0},{0}", liar.url)).0;
    assert_eq!(rows, ["1,,,1", "2,,,3", "3,,,6"]);
}

#[test]
fn after_a_refounding_a_statement_goes_on_from_block_one_unless_rows_of_the_old_chain_are_left() {
    let mut fleet = network("");
    let shell = &fleet.shell;
    let shops = ["done", "behind", "ahead"].map(|it| shell.ok(&format!("keygen {it}.key")));
    let [done, behind, ahead] = shops.each_ref().map(|it| format!("{it} --anchors anchors.json"));
    places(shell, &behind);
    pay(shell, &shops, 2);
    assert_eq!(places(shell, &done).len(), 2);
    let height = fleet.height(0);
    eventually(|| fleet.height(0) > height && fleet.status(0)["durable"] == true);
    shell.ok("db backup --home net/node0 backup");
    pay(shell, &shops[2..], 1);
    assert_eq!(places(shell, &ahead).len(), 3);

    (0..=FOLLOWER).for_each(|it| fleet.stop(it));
    fleet.shell.write("new.json", fleet.shell.ok("genesis --continue backup"));
    for node in 0..=FOLLOWER {
        fleet.shell.ok(&format!("db refound --genesis new.json --home net/node{node} backup"));
    }
    fleet.start(0..=FOLLOWER);
    let shell = &fleet.shell;
    pay(shell, &shops, 60);
    assert_eq!([places(shell, &done).len(), places(shell, &done).len()], [60, 0]);
    for (line, advice) in [(behind, "with the old genesis"), (ahead, "are void")] {
        assert_eq!(places(shell, &format!("{line} --last 100")).len(), 60);
        shell.fails(&format!("statement {line}"), advice);
        assert_eq!(places(shell, &format!("{line} --from-height 1")).len(), 60);
        assert_eq!(places(shell, &line).len(), 0);
    }
}

#[test]
fn a_first_statement_of_a_month_before_the_chain_skips_no_row() {
    let fleet = network("");
    let shell = &fleet.shell;
    let shop = shell.ok("keygen shop.key");
    pay(shell, std::slice::from_ref(&shop), 2);
    let daily = format!("{shop} --anchors anchors.json");
    assert_eq!(places(shell, &format!("{daily} --month 2020-01")).len(), 0);
    assert_eq!(places(shell, &daily).len(), 2);
}

#[test]
fn two_who_sign_one_file_at_once_are_both_in_it() {
    let fleet = network("");
    let shell = &fleet.shell;
    let [one, other] = ["a", "b"].map(|it| shell.ok(&format!("keygen {it}.key")));
    shell.write("policy", shell.ok(&format!("policy --threshold 2 {one} {other}")));
    let shared = shell.json("policy")["address"].as_str().unwrap().to_owned();
    pay(shell, &[shared], 2);
    shell.ok(&format!("send --policy policy --to {one} --amount 1 --out file"));
    at_once(shell, "file", &["a", "b"].map(|it| format!("sign file --key {it}.key")));
    shell.ok("submit file");
}

#[cfg(target_os = "linux")]
#[test]
fn rows_that_may_not_have_reached_the_disk_come_again() {
    let mut fleet = network("");
    let line = format!("{} --anchors anchors.json", shop(&fleet.shell));
    crate::slow_disk::preload(&mut fleet.shell, include_str!("failing_output.c"));
    let shell = &fleet.shell;
    assert!(!shell.start(&format!("statement {line} --csv"), "day.csv").wait().success());
    assert!(shell.read("day.csv").contains("cannot save the rows"));
    assert_eq!([places(shell, &line).len(), places(shell, &line).len()], [1, 0]);
}
