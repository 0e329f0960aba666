//! What the command reads from its user. It is no library, so its files are compiled here again.

#[allow(dead_code, unused_imports)]
#[path = "../../crates/cli/src/send"]
mod send {
    pub mod files;
    pub mod folder;
}
#[allow(dead_code, unused_imports)]
#[path = "../../crates/cli/src"]
mod cli {
    pub mod table;
}
#[path = "../../crates/cli/src/trust_digest.rs"]
mod trust_digest;

use self::send::{files, folder::Folder};
use std::{env, fs, path::PathBuf};

use kestrel_ledger::Trust;
use serde_json::json;

use self::{cli::table, trust_digest::TrustDigest};
use crate::{fixture::CHAIN, target::Target};

pub fn targets() -> Vec<Target> {
    vec![tables(), digests(), payments()]
}

/// A file of `--once`, or a key's record.
fn payments() -> Target {
    let folder = PathBuf::from(env::var_os("SCRATCH").expect("SCRATCH names a folder"));
    let transfer = CHAIN.transfers[0];
    let more = [json!({"transfer": transfer, "unused_at": 3, "paid_at": 4})];
    let once = json!({"transfer": transfer, "unused_at": 3, "more": more});
    let last = json!({"payment": more[0], "stage": {"unproven": 9}, "notes": more[0]});
    let seeds = [once, last].map(|it| it.to_string().into()).into();
    Target::new("json_payments", seeds, move |bytes| {
        let path = folder.join("payments");
        fs::create_dir_all(&folder).and_then(|()| fs::write(&path, bytes)).unwrap();
        let in_file = files::load(&path).ok().flatten();
        let _ = fs::remove_dir_all(path.with_added_extension("payments"));
        let payments = Folder::open(&path, Some(path.clone()), &CHAIN.genesis).unwrap();
        let last =
            payments.take_in_record(&transfer.from).ok().and_then(|()| payments.last().unwrap());
        let in_record =
            last.map(|it| payments.read(&it.place).unwrap().expect("it was saved").payment);
        let Some(run) = in_record.or(in_file) else { return false };
        assert_eq!(run.outcome().is_some(), run.rows().all(|it| it.outcome().is_some()));
        assert!(!run.clone().merge(run, &CHAIN.genesis));
        true
    })
}

/// The rows come in the order of their lines.
fn tables() -> Target {
    let folder = PathBuf::from(env::var_os("SCRATCH").expect("SCRATCH names a folder"));
    let to = CHAIN.transfers[0].to;
    let plain = format!("address,amount\n{to},5\n{to},70\n");
    let titled = format!("\u{feff}May\r\nAmount;Name;Address\r\n5;\"A;\nB\";{to}\r\n;;\r\n");
    let wide = titled.encode_utf16().flat_map(u16::to_le_bytes).collect();
    Target::new("csv_table", vec![plain.into(), titled.into(), wide], move |bytes| {
        let (path, mut last) = (folder.join("table.csv"), 0);
        fs::create_dir_all(&folder).and_then(|()| fs::write(&path, bytes)).unwrap();
        let control = table::Control { total: None, is_binding: false };
        let read = table::amounts(&path, "amount", control, |line, _, _| {
            assert!(last < line && line <= bytes.len() as u64);
            last = line;
            Ok(())
        });
        table::addresses(&path).is_ok() || read.is_ok()
    })
}

/// Only the true digest pins the set.
fn digests() -> Target {
    let genesis = &CHAIN.genesis;
    let real = TrustDigest::of(genesis, &Trust::new(genesis).checkpoint());
    Target::new("trust_digest", vec![real.to_string().into()], move |bytes| {
        let Ok(digest) = String::from_utf8_lossy(bytes).parse::<TrustDigest>() else {
            return false;
        };
        assert_eq!(digest.to_string().parse(), Ok(digest));
        let pins = digest.is_of(genesis) && digest.pin(genesis, genesis.validators()).is_some();
        assert_eq!(pins, digest == real);
        true
    })
}
