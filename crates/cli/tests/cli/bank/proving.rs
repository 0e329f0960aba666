//! Statements and receipts, beside liars and across a refounding.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::json;

use super::*;
use crate::shell::eventually;

/// Returns the payment's id.
fn pay(shell: &Shell, key: &str, to: &str, flags: &str) -> String {
    field(&shell.ok(&format!("send --key {key} --to {to} {flags}")), "transfer").into()
}

#[track_caller]
fn save(shell: &Shell, line: &str, file: &str) -> usize {
    let output = shell.output(line);
    assert!(output.status.success(), "{output:?}");
    shell.write(file, &output.stdout);
    output.stdout.len()
}

/// The stated size is 1,000 rows. The index is at a node that holds next to none of the state.
#[test]
fn wallet_rows_are_verified_also_at_a_joiner_and_a_receipt_is_small_and_checks_offline() {
    let (count, mut fleet) = (size(70), bank("", "--fill off"));
    let (shell, wallet) = (&fleet.shell, fleet.shell.ok("keygen wallet.key"));
    write_payroll(shell, "in.csv", (0..count).map(|it| (&*wallet, 10, format!("=A{it}"))));
    shell.ok(&format!("send --key {RICH} --csv in.csv --name in"));
    let id =
        pay(shell, "wallet.key", &shell.ok("keygen friend.key"), "--amount 4 --reference rent");
    for node in [FOLLOWER, 1] {
        let at = format!("{wallet} --api {}", shell.api(node));
        let (rows, remarks) = timed("the last 50", || statement(shell, &at));
        assert!(
            rows.len() == 50 && remarks.contains("Not proven: that no credit is missing"),
            "{remarks}"
        );
        let (rows, remarks) =
            timed("all rows", || statement(shell, &format!("{at} --from-height 1")));
        assert!(rows.len() == count + 1 && remarks.contains("none is missing"), "{remarks}");
        assert_eq!([&rows[0][7], &rows[0][9]], ["10", "'=A0"]);
        assert_eq!(rows[count][5..8], ["4", "12", &(10 * count - 16).to_string()]);
    }
    assert_eq!(fleet.status(FOLLOWER)["complete"], false);
    let bytes = save(shell, &format!("receipt {id} --api {}", shell.api(FOLLOWER)), "rent");
    println!("a receipt has {bytes} bytes");
    assert!(bytes < 4000);
    let height = field(&shell.ok(&format!("transfer {id}")), "final at").replace(" (verified)", "");
    for (place, code) in [("1", 404), ("2", 404), ("3", 404), ("65536", 400)] {
        assert_eq!(
            shell.get(0, &format!("/v1/blocks/{height}/receipts/{place}")).0,
            code,
            "{place}"
        );
    }

    (0..=FOLLOWER).for_each(|it| fleet.stop(it));
    let shell = &fleet.shell;
    let proven = shell.ok("receipt --check rent");
    assert_eq!(
        ["from", "amount", "for", "fee"].map(|it| field(&proven, it)),
        [&wallet, "4", "rent", "12"]
    );
    let sound = fs::read(shell.path("rent")).unwrap();
    for at in (0..sound.len()).step_by(37) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        shell.write("forged", bytes);
        assert_eq!(shell.output("receipt --check forged").status.code(), Some(1), "byte {at}");
    }
}

fn get(node: &str, path: &str) -> Option<Vec<u8>> {
    let mut link = TcpStream::connect(node.strip_prefix("http://")?).ok()?;
    write!(link, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    let mut reply = Vec::new();
    link.read_to_end(&mut reply).ok()?;
    Some(reply.split_off(reply.windows(4).position(|it| it == b"\r\n\r\n")? + 4))
}

/// It has all of an account's rows with true receipts, and shows those at these `places`, counted from the newest.
fn liar(node: String, places: &'static [usize], alter: fn(&mut Value)) -> Proxy {
    Proxy::inventing(move |path| {
        let Some((route, _)) = path.split_once("/payments?") else { return get(&node, path) };
        let mut page: Value =
            serde_json::from_slice(&get(&node, &format!("{route}/payments?proof=true"))?).ok()?;
        for list in ["payments", "receipts"] {
            page[list] = places.iter().map(|it| page[list][*it].clone()).collect();
        }
        alter(&mut page);
        Some(page.to_string().into())
    })
}

#[test]
fn liar_no_row_between_anchors_can_be_dropped_altered_repeated_or_substituted() {
    let fleet = bank("", "");
    let (shell, shop, rich) = (
        &fleet.shell,
        fleet.shell.ok("keygen shop.key"),
        fleet.shell.ok(&format!("address {RICH}")),
    );
    fund(shell, &shop, 7);
    let line = format!("{shop} --anchors anchors.json");
    assert_eq!(statement(shell, &line).0.len(), 1);
    let anchors = shell.read("anchors.json");
    pay(shell, RICH, &shop, &format!("--amount 7 --reference a --also {shop}:30"));
    pay(shell, "shop.key", &rich, "--amount 29");

    // From the newest, the rows are the debit, the credits of 30 and 7, and the credit of 7 before the anchor.
    type Lie = (&'static [usize], fn(&mut Value));
    let lies: [Lie; 11] = [
        (&[0, 1], |_| {}),
        (&[2], |_| {}),
        (&[0, 1, 2, 2], |_| {}),
        (&[0, 1, 3], |_| {}),
        (&[0, 1, 3], |it| it["payments"][2]["height"] = it["payments"][1]["height"].clone()),
        (&[0, 1, 2], |it| it["payments"][2]["reference"] = "b".into()),
        (&[0, 1, 2], |it| it["payments"][0]["fee"] = "11".into()),
        (&[0, 1, 2], |it| it["payments"][0]["timestamp"] = 0.into()),
        (&[0, 1, 2], |it| it["receipts"] = Value::Array(Vec::new())),
        // This row has no reference or fee that would give it away.
        (&[0], |it| it["receipts"] = Value::Array(Vec::new())),
        (&[0, 1, 2], |it| {
            it["receipts"][1] = it["receipts"][1]
                .as_str()
                .unwrap()
                .replacen("000000000000001e", "000000000000001f", 1)
                .into()
        }),
    ];
    for (places, alter) in lies {
        let liar = liar(shell.api(FOLLOWER), places, alter);
        shell.fails(&format!("statement {line} --api {}", liar.url), "does not verify");
    }
    assert_eq!(shell.read("anchors.json"), anchors);
    let [honest, dropping] =
        [&[0, 1, 2][..], &[0, 1]].map(|it| liar(shell.api(FOLLOWER), it, |_| {}));
    let (rows, remarks) =
        statement(shell, &format!("{line} --api {},{}", dropping.url, honest.url));
    assert!(rows.len() == 3 && remarks.contains("none is missing"), "{remarks}");
    // Without an anchor the lie passes, and the command says that it may.
    let (rows, remarks) = statement(shell, &format!("{shop} --api {}", dropping.url));
    assert!(
        rows.len() == 2 && remarks.contains("Not proven: that no credit is missing"),
        "{remarks}"
    );
    // It reads on beyond its one row, to an anchor.
    assert!(statement(shell, &format!("{line} --last 1")).1.contains("none is missing"));
    assert_eq!(statement(shell, &line).0.len(), 0);
}

#[test]
fn liar_no_node_can_give_a_true_answer_to_another_question() {
    let fleet = bank("", "");
    let (shell, shop) = (&fleet.shell, fleet.shell.ok("keygen shop.key"));
    let id = pay(shell, RICH, &shop, &format!("--amount 7 --reference a --also {shop}:30"));
    let height = fleet.height(0);
    let [asked, earlier] = [height, height - 1].map(|it| format!("height={it}"));
    for (line, asked, answered) in [
        (format!("receipt {id} --part 1"), "/receipts/0".into(), "/receipts/1".into()),
        (format!("fees --height {height}"), asked, earlier),
    ] {
        let [honest, liar] = [asked.clone(), answered].map(|answered: String| {
            let (node, asked) = (shell.api(0), asked.clone());
            Proxy::inventing(move |path| get(&node, &path.replace(&asked, &answered)))
        });
        save(shell, &format!("{line} --api {}", honest.url), "answer");
        shell.fails(&format!("{line} --api {}", liar.url), "does not verify");
    }
}

#[test]
fn liar_no_node_can_move_the_ends_of_a_month() {
    let fleet = bank("", "");
    let (shell, shop) = (&fleet.shell, fleet.shell.ok("keygen shop.key"));
    (1..=2).for_each(|amount| fund(shell, &shop, amount));
    let (rows, _) = statement(shell, &shop);
    let (month, second) = (&rows[1][0][..7], rows[1][1].parse::<u64>().unwrap());
    let line = format!("{shop} --month {month}");
    let (all, remarks) = statement(shell, &line);
    assert!(all.last() == rows.last() && remarks.contains("none is missing"), "{remarks}");

    // It has the month end just before the second payment, or begin just after it.
    for (is_at_the_end, height) in [(true, second), (false, second + 1)] {
        eventually(|| fleet.height(FOLLOWER) > second);
        let node = shell.api(FOLLOWER);
        let liar = Proxy::inventing(move |path| {
            let truth = get(&node, path)?;
            let exists = serde_json::from_slice::<Value>(&truth).map(|it| it["exists"] == true);
            let lies = path.starts_with("/v1/heights") && exists.ok()? != is_at_the_end;
            Some(if lies {
                json!({"height": height, "exists": true}).to_string().into()
            } else {
                truth
            })
        });
        shell.fails(&format!("statement {line} --api {}", liar.url), "does not verify");
        assert_eq!(statement(shell, &format!("{line} --api {},{}", liar.url, shell.api(0))).0, all);
    }
}

#[test]
fn refounding_old_receipts_verify_lost_ones_do_not_and_no_deadline_is_signed_anew() {
    let mut fleet = bank("", "");
    let (shell, shop) = (&fleet.shell, fleet.shell.ok("keygen shop.key"));
    let send =
        |name| format!("send --key {RICH} --to {shop} --amount 5 --reference {name} --name {name}");
    let id = |line: &str| field(&shell.ok(line), "transfer").to_owned();
    save(shell, &format!("receipt {}", id(&send("kept"))), "kept.receipt");
    let height = fleet.height(0);
    eventually(|| fleet.height(0) > height && fleet.status(0)["durable"] == true);
    shell.ok("db backup --home net/node0 backup");
    let hurried = format!("{} --within 1h", send("hurried"));
    shell.ok(&hurried);
    save(shell, &format!("receipt {}", id(&send("lost"))), "lost.receipt");

    (0..=FOLLOWER).for_each(|it| fleet.stop(it));
    fleet.shell.write("new.json", fleet.shell.ok("genesis --continue backup"));
    for node in 0..=FOLLOWER {
        fleet.shell.ok(&format!("db refound --genesis new.json --home net/node{node} backup"));
    }
    fleet.start(0..=FOLLOWER);
    let shell = &fleet.shell;
    never(shell, &hurried, "has ended without it");
    shell.ok(&send("kept"));
    shell.ok(&format!("{} --carry-over", send("lost")));
    never(shell, &hurried, "has ended without it");
    assert_eq!(balance(shell, &shop), 10);
    for file in ["kept", "lost"] {
        shell.fails(&format!("receipt --check {file}.receipt"), "use --renew");
    }
    shell
        .fails("receipt --renew lost.receipt", "the state has another leaf for its block, or none");
    // On a terminal it names a file for the shell, which must not be one that exists.
    std::fs::copy(shell.path("kept.receipt"), shell.path("new-1.receipt")).unwrap();
    let terminal = std::fs::File::options().write(true).open("/dev/ptmx").unwrap();
    let hint = shell.command("receipt --renew new-1.receipt").stdout(terminal).output().unwrap();
    assert!(String::from_utf8_lossy(&hint.stderr).contains("add `> new-2.receipt`"), "{hint:?}");
    save(shell, "receipt --renew kept.receipt", "renewed");
    assert_eq!(field(&shell.ok("receipt --check renewed"), "for"), "kept");
    assert_eq!(field(&shell.ok("fees"), "burned"), (12 + 2).to_string());
}
