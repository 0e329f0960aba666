//! Prints what a block costs the mempool: `cargo test --release -p kestrel-mempool --test cost --
//! --ignored --nocapture`. It asserts nothing about time.

#![allow(clippy::unwrap_used, reason = "a test")]

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use kestrel_ledger::{
    Account, Block,
    testing::{Committee, account_key},
};
use kestrel_mempool::{Candidates, Config, Mempool};
use kestrel_trie::{Fragment, Leaf, Position};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SENDERS: usize = 400_000;

#[tokio::test]
#[ignore = "a measurement"]
async fn cost_of_a_block() {
    let senders: Vec<_> = (0..SENDERS).map(account_key).collect();
    let value = Account { balance: 1 << 40, nonce: 0 }.to_value();
    let mut leaves: Vec<_> =
        senders.iter().map(|key| Leaf { key: key.address().key(), value }).collect();
    leaves.sort_by_key(|leaf| leaf.key);

    for (size, backlog, blocks) in [(3000, 0, 100), (30_000, 0, 15), (30_000, 200_000, 15)] {
        let mut state = Fragment::from_leaves(Position::ROOT, &leaves).unwrap();
        let mut chain = Committee::new(4, 60, state.id().hash);
        let (mempool, id) =
            (Mempool::new(chain.genesis(), Config::default()), chain.genesis().clone());
        let (mut random, mut nonces) = (ChaCha8Rng::seed_from_u64(1), vec![0; SENDERS]);
        let mut times = BTreeMap::<_, Vec<f64>>::new();
        let mut note = |what, began: Instant| {
            times.entry(what).or_default().push(1000.0 * began.elapsed().as_secs_f64());
        };
        let mut pending = Vec::new();
        for block in 0..blocks {
            let mut pay = |_| {
                let [from, to] = [(); 2].map(|()| random.random_range(0..SENDERS));
                nonces[from] += 1;
                senders[from].transfer(id.chain_id(), senders[to].address(), 1, nonces[from] - 1)
            };
            let transfers: Vec<_> =
                (0..size + if block == 0 { backlog } else { 0 }).map(&mut pay).collect();
            let began = Instant::now();
            for batch in transfers.chunks(300) {
                mempool.submit(batch.to_vec()).await.unwrap();
            }
            note("submit, in batches of 300", began);
            let began = Instant::now();
            let draft = mempool.draft(&pending);
            let slices = Vec::from_iter((0..10).map(|_| draft.take(size / 10)));
            note("take, in ten slices", began);
            let began = Instant::now();
            let slices = Vec::from_iter(slices.into_iter().map(Candidates::from));
            note("keys", began);
            let prove = |it: &Candidates| state.prove(Position::ROOT, it.keys()).unwrap().into();
            let parents = Vec::from_iter(slices.iter().map(prove));
            let began = Instant::now();
            let select = |(it, parent)| draft.select(it, parent, kestrel_ledger::testing::FREE);
            let chosen = Vec::from_iter(slices.iter().zip(&parents).flat_map(select));
            note("select", began);
            let began = Instant::now();
            assert!(chosen.len() == size && mempool.all_signed(&chosen, || true) == Some(true));
            note("all_signed, all held", began);
            state = kestrel_ledger::execute(state, &chosen, kestrel_ledger::testing::FREE)
                .unwrap()
                .after()
                .to_fragment();
            let block = Block::seal(chain.step().block.header().clone(), chosen);
            let (stranger, began) = (Mempool::new(&id, Config::default()), Instant::now());
            assert_eq!(stranger.all_signed(block.records(), || true), Some(true));
            note("all_signed, none held", began);
            // Each block is built while its parent is not final yet.
            for parent in std::mem::replace(&mut pending, vec![Arc::new(block)]) {
                let began = Instant::now();
                mempool.on_final(&parent);
                note("on_final", began);
            }
        }
        for (what, mut times) in times {
            times.sort_by(f64::total_cmp);
            let (least, median) = (times[0], times[times.len() / 2]);
            println!("{size} + {backlog} waiting, {what}: least {least:.2} ms, median {median:.2}");
        }
    }
}
