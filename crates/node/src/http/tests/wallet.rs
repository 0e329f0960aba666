//! Times the index by account on a long history, through the API. See journal/clients/index-by-account.md.

use std::{env, fs, path::Path};

use kestrel_chain::AccountIndex;
use kestrel_client::{Cursor, PaymentsQuery, retry};
use kestrel_ledger::Signature;
use rustix::fs::{Advice, fadvise};

use super::*;

const PER_BLOCK: u64 = 15_000;
const ACCOUNTS: u64 = 100_000_000;

fn account(number: u64) -> Address {
    Address(Address([number.to_be_bytes(); 4].as_flattened().try_into().unwrap()).key().0)
}

/// Each tenfold of ranks is as busy as the next, so the first account has a thirtieth of all rows.
fn anyone() -> Address {
    account((ACCOUNTS as f64).powf(rand::random()) as u64)
}

/// Returns their size.
fn forget_cached(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).unwrap().filter_map(|it| fs::File::open(it.ok()?.path()).ok());
    let forget = |file: fs::File| {
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
        file.metadata().unwrap().len()
    };
    files.map(forget).sum()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement: set TRANSFERS, and have 170 bytes for each in TMPDIR"]
async fn statements_among_many_transfers() {
    let blocks = env::var("TRANSFERS").unwrap().parse::<u64>().unwrap().div_ceil(PER_BLOCK);
    let mut rig = Rig::starting(Limits::default());
    // They would each fetch a copy of the blocks.
    for (chain, network) in rig.chains.drain(..) {
        chain.close();
        network.close();
    }
    let (chain, network) = Rig::open(&rig.committee, rig.folder.path(), 9, Rig::bind());
    for _ in 0..blocks {
        let signature = Signature([0; 64]);
        let pay = |nonce| Transfer { from: anyone(), to: anyone(), amount: 1, nonce, signature };
        let (root, transfers) = (rig.committee.head().header().state_root, (0..PER_BLOCK).map(pay));
        let tip = rig.committee.extend(root, transfers.collect(), Vec::new());
        chain.add(tip.block, Some(tip.certificate)).await.unwrap();
    }
    let [archive, folder] = ["9", "index"].map(|it| rig.folder.path().join(it));
    let (index, began) = (AccountIndex::new(chain.clone(), folder.clone()), Instant::now());
    tokio::spawn(index.clone().run(Handle::current()));
    index.reach(1, Duration::from_secs(3600)).await;
    println!("{} transfers indexed in {:.1?}", blocks * PER_BLOCK, began.elapsed());
    let names = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()));
    let mut seen = Vec::new();
    while std::mem::replace(&mut seen, names()) != seen
        || seen.iter().any(|it| it.extension().unwrap() == "new")
    {
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
    println!(
        "{} files of {} bytes beside {} of blocks",
        seen.len(),
        forget_cached(&folder),
        forget_cached(&archive)
    );
    let by_id = TransferIndex::new(chain.clone(), folder.clone(), 1);
    rig.api.attach(
        rig.state.clone(),
        chain,
        by_id,
        History::new(Some(index), &[]).unwrap(),
        network,
    );

    // An account of the rank R has about this many rows, divided by R.
    let rows_of_first = (2 * blocks * PER_BLOCK) as f64 / (ACCOUNTS as f64).ln();
    let rank_with = |rows: f64| (rows_of_first / rows) as u64;
    for (rank, limit) in
        [(1, 50), (rank_with(80.0), 50), (ACCOUNTS, 50), (1, 1000), (rank_with(1200.0), 1000)]
    {
        for is_cold in [true, false] {
            let (mut times, mut rows) = (Vec::new(), 0);
            for other in 0..20 {
                if is_cold {
                    forget_cached(&folder);
                    forget_cached(&archive);
                }
                let (address, before) = (account(rank + other), Some(Cursor::block(blocks + 1)));
                let query = PaymentsQuery { before, limit: Some(limit), ..Default::default() };
                let ask = || retry(PATIENCE, || rig.client.account_payments(&address, query));
                if !is_cold {
                    ask().await.unwrap();
                }
                let (began, page) = (Instant::now(), ask().await.unwrap());
                times.push(began.elapsed());
                assert!(page.payments.len() == limit || page.next.is_none());
                assert!(
                    page.payments
                        .iter()
                        .all(|it| [it.transfer.from, it.transfer.to].contains(&address))
                );
                rows += page.payments.len();
            }
            times.sort();
            let (median, worst, rows) = (times[10], times[19], rows / 20);
            println!(
                "rank {rank}, {rows} rows, cold {is_cold}: median {median:.1?}, worst {worst:.1?}"
            );
        }
    }
}
