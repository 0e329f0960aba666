//! A chain whose state ports answer only the nodes that it admits.

use std::fs;

use crate::{
    fleet::{Fleet, home},
    load::Load,
    shell::eventually,
};

#[test]
fn a_follower_gets_nothing_until_it_is_admitted_nor_once_it_is_struck_off_and_can_become_a_validator()
 {
    let mut fleet = Fleet::new(4, 1, "--accounts 2000 --blank 1 --epoch-blocks 8 --private");
    let admit =
        |fleet: &Fleet, keys: &str| (0..4).for_each(|it| fleet.set(it, "admitted", Some(keys)));
    let key = fleet.shell.ok("address --node net/node4/node.key");
    let listed = format!("[{:?}]", key.trim());
    let log = |fleet: &Fleet, node| {
        fs::read_to_string(fleet.shell.path(&format!("{}.log", home(node)))).unwrap()
    };
    let passes = |fleet: &Fleet, blocks| {
        let height = fleet.height(0);
        eventually(|| fleet.height(0) >= height + blocks);
    };
    admit(&fleet, "[]");
    fleet.start(0..5);
    let _load = Load::start(&fleet.shell, 3, 20);
    fleet.wait(3, "--for complete");
    eventually(|| log(&fleet, 4).contains(&format!("it must admit the key {}", key.trim())));
    let status = fleet.status(4);
    assert!(status["fill"].as_f64().unwrap_or(0.0) == 0.0 && !fleet.serves(4, 1), "{status}");

    admit(&fleet, &listed);
    fleet.wait(4, "--for complete");
    // A mistake in the file neither opens the node nor empties its list.
    admit(&fleet, "[\"a typing error\"]");
    eventually(|| log(&fleet, 0).contains("the last list of admitted nodes still holds"));
    let height = fleet.height(0);
    eventually(|| fleet.height(4) > height + 1);

    admit(&fleet, "[]");
    eventually(|| (0..4).all(|it| log(&fleet, it).contains("has changed keys=0")));
    passes(&fleet, 2);
    let height = fleet.height(0);
    passes(&fleet, 3);
    assert!(fleet.height(4) <= height);

    admit(&fleet, &listed);
    fleet.await_ready(4);
    fleet.shell.ok(&fleet.addition_of(4));
    fleet.wait(4, "--for voting");
    admit(&fleet, "[]");
    fleet.wipe(4);
    fleet.wait(4, "--for complete");
}

#[test]
fn a_validator_that_leaves_sees_the_new_set_begin_and_is_shut_out_an_epoch_later() {
    let mut fleet = Fleet::new(4, 1, "--accounts 2000 --epoch-blocks 8 --private");
    fleet.start(0..5);
    fleet.wait(4, "--for complete");
    let old = fleet.shell.ok("address --node net/node0/node.key");
    let replacement = fleet.addition_of(4).replace(" add ", &format!(" replace {} ", old.trim()));
    fleet.shell.ok(&format!("{replacement} --force"));
    fleet.wait(0, "--for follower");
    let handover = fleet.height(0);
    fleet.wait(0, &format!("--height {}", handover + 2));
    eventually(|| fleet.height(4) >= handover + 14);
    assert!(fleet.height(0) <= handover + 10);
}

#[test]
fn a_validator_without_the_setting_closes_itself_for_good_and_then_follows_its_list() {
    let mut fleet = Fleet::new(4, 1, "--accounts 2000 --blank 1 --private");
    let key = fleet.shell.ok("address --node net/node4/node.key");
    (0..3).for_each(|it| fleet.set(it, "admitted", Some("[]")));
    fleet.set(3, "admitted", None);
    let refuses = |fleet: &Fleet| {
        eventually(|| {
            assert_eq!(fleet.height(4), 0, "a stranger is answered");
            fleet.shell.read("net/node3.log").contains(&format!("refusing the node {}", key.trim()))
        });
    };
    fleet.start(0..4);
    fleet.wait(3, "--for complete");
    fleet.wait(3, "--for voting");
    fleet.start([4]);
    refuses(&fleet);

    // Now nobody tells it.
    eventually(|| fleet.shell.read("net/node3.log").contains("has closed itself"));
    (0..5).for_each(|it| fleet.stop(it));
    fleet.shell.write("net/node3.log", "");
    fleet.start([3, 4]);
    refuses(&fleet);
    fleet.set(3, "admitted", Some(&format!("[{:?}]", key.trim())));
    eventually(|| fleet.height(4) > 0);

    // Its operator opens it again. It follows its config until it is restarted, and without a list admits nobody.
    let mark = fleet.shell.path("net/node3/private");
    fs::remove_file(&mark).unwrap();
    let listed = format!("[{:?}]", key.trim());
    for (keys, news) in [
        (None, "has changed keys=0"),
        (Some(listed.as_str()), "has changed keys=1"),
        (Some("[]"), "has changed keys=0"),
        (None, "has closed itself"),
    ] {
        let count = |fleet: &Fleet| fleet.shell.read("net/node3.log").matches(news).count();
        let before = count(&fleet);
        fleet.set(3, "admitted", keys);
        eventually(|| count(&fleet) > before);
    }
    assert!(!mark.exists(), "the deleted file has come back");
}
