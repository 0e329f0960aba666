//! A bank's jobs under protocol 3, on real nodes with fees of 1 and 10. `JOB_SIZE` sets each one's size, and
//! `--nocapture` shows its times.

mod paying;
mod proving;
mod sharing;

use std::{env, time::Instant};

use serde_json::Value;

use crate::{fleet::Fleet, proxy::Proxy, shell::Shell};

const FOLLOWER: u16 = 4;
const RICH: &str = "net/spenders/0.key";

fn size(small: usize) -> usize {
    env::var("JOB_SIZE").map_or(small, |it| it.parse().unwrap())
}

fn timed<T>(what: &str, job: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), job());
    println!("{what}: {:.2?}", began.elapsed());
    result
}

/// Four validators, and a follower with the index by account, which has these flags.
fn bank(flags: &str, followers_flags: &'static str) -> Fleet {
    let mut fleet = Fleet::new(
        4,
        1,
        &format!("--accounts 2000 --index --transfer-fee 1 --account-fee 10 {flags}"),
    );
    fleet.flags.insert(FOLLOWER, followers_flags);
    fleet.start(0..=FOLLOWER);
    fleet.shell.variables.push(("KESTREL_HOME", "net/node0".into()));
    fleet
        .shell
        .await_status("net/node4", |it| it["ready"] == true && it["height"].as_u64() > Some(0));
    fleet
}

fn number(value: &Value) -> u64 {
    value.as_str().unwrap().parse().unwrap()
}

fn balance(shell: &Shell, address: &str) -> u64 {
    number(&shell.ok(&format!("balance {address} --json")).parse::<Value>().unwrap()["balance"])
}

/// The value on the line that begins with `name`.
fn field<'a>(printed: &'a str, name: &str) -> &'a str {
    printed.lines().find_map(|it| it.strip_prefix(name)).unwrap().trim()
}

fn fund(shell: &Shell, address: &str, amount: u64) {
    shell.ok(&format!(
        "send --key {RICH} --to {address} --amount {amount} --name {}",
        rand::random::<u64>()
    ));
}

/// Writes a payroll whose rows have an address, an amount and a reference.
fn write_payroll<'a>(
    shell: &Shell,
    file: &str,
    rows: impl IntoIterator<Item = (&'a str, u64, String)>,
) {
    let (mut text, mut total) = (String::from("address,amount,reference\n"), 0);
    for (to, amount, reference) in rows {
        text += &format!("{to},{amount},{reference}\n");
        total += amount;
    }
    shell.write(file, format!("{text}total,{total},\n"));
}

/// The cells of each row of a statement, and its remarks.
#[track_caller]
fn statement(shell: &Shell, line: &str) -> (Vec<Vec<String>>, String) {
    let output = shell.output(&format!("statement {line} --csv"));
    assert!(output.status.success(), "{output:?}");
    let [rows, remarks] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    (rows.lines().skip(1).map(|it| it.split(',').map(Into::into).collect()).collect(), remarks)
}

/// The references of all that an account has ever been paid, sorted. It is proven that there are no others.
#[track_caller]
fn references(shell: &Shell, address: &str) -> Vec<String> {
    let (rows, remarks) = statement(shell, &format!("{address} --from-height 1"));
    assert!(remarks.contains("none is missing"), "{remarks}");
    let mut all = Vec::from_iter(rows.into_iter().map(|mut it| it.remove(9)));
    all.sort();
    all
}

/// Has a command sign and save its payment, which reaches no node.
#[track_caller]
fn leave_open(shell: &Shell, line: &str, route: &'static str) {
    let deaf = Proxy::lying(&shell.api(0), route, |reply| reply);
    let output = shell.output(&format!("{line} --api {}", deaf.url));
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("may or may not be paid"),
        "{output:?}"
    );
}

/// Runs a command that must prove its payment never to be paid, and returns what it prints.
#[track_caller]
fn never(shell: &Shell, line: &str, why: &str) -> String {
    let output = shell.output(line);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(5) && said.contains(why), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}
