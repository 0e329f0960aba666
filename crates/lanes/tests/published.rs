//! Others' test vectors. `published.txt` says whose they are.
#![cfg(target_arch = "x86_64")]
#![allow(clippy::unwrap_used)]

use hex::FromHex;
use kestrel_lanes::{Signed, all_hold};
use sha2::{Digest, Sha512};

fn signed(line: &str) -> Signed {
    let words = Vec::from_iter(line.split(' ').chain([""]));
    let halves = words[2].split_at(64);
    let [key, commitment, response] =
        [words[1], halves.0, halves.1].map(|it| <[u8; 32]>::from_hex(it).unwrap());
    let hashed = [&commitment, &key, &hex::decode(words[3]).unwrap()[..]].concat();
    Signed { key, commitment, response, challenge: Sha512::digest(hashed).into() }
}

#[test]
fn each_vector_gets_its_verdict_alone_and_in_a_batch() {
    let lines = include_str!("published.txt").lines().filter(|it| !it.starts_with('#'));
    let (good, bad): (Vec<_>, Vec<_>) = lines.partition(|it| it.starts_with("yes "));
    assert!(good.len() > 196 && !bad.is_empty());
    let hold = |lines: &[&str]| all_hold(lines.iter().map(|it| signed(it))).expect("AVX2");
    assert!(hold(&good));
    good.iter().for_each(|line| assert!(hold(&[line]), "{line}"));
    for (place, line) in bad.into_iter().enumerate() {
        assert!(!hold(&[line]), "{line}");
        assert!(!hold(&[&good[..place], &[line], &good[place..]].concat()), "{line}");
    }
}

#[test]
fn two_errors_do_not_cancel() {
    let line = include_str!("published.txt").lines().rfind(|it| it.starts_with("yes ")).unwrap();
    let [mut more, mut less] = [line; 2].map(signed);
    (more.response[0], less.response[0]) = (more.response[0] + 1, less.response[0] - 1);
    assert_eq!(all_hold([more, less].into_iter()), Some(false));
}
