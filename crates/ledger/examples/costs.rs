//! What the ledger's checks cost, on the cores that `taskset` leaves it:
//! `cargo run --release -p kestrel-ledger --example costs [trust|signatures|execution|vote]`.

use std::{env, error::Error, hint::black_box, time::Instant};

use kestrel_ledger::{
    Action, Block, Genesis, Handover, Population, Transfer, Trust, Unit, ValidatorSet, Wire,
    all_signed, badly_signed, execute, keys,
    testing::FREE,
    testing::{Committee, candidate},
};
use kestrel_trie::{
    Fragment, Fringe, Hash, Hole, Key, Leaf, MAX_NODES, NodeId, Paths, PathsVerifier, Position,
    Side,
};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result {
    let wanted = |part| env::args().nth(1).is_none_or(|asked| asked == part);
    if wanted("trust") {
        trust()?;
    }
    if wanted("signatures") {
        signatures();
    }
    if wanted("execution") {
        execution()?;
    }
    if wanted("vote") {
        vote()?;
    }
    Ok(())
}

/// Prints the least and the median of seven runs.
fn time<T>(name: &str, mut work: impl FnMut() -> T) {
    let mut runs = [(); 7].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * 1e3
    });
    runs.sort_by(f64::total_cmp);
    println!("{name:<64} {:>9.2} ms (median {:.2})", runs[0], runs[3]);
}

fn trust() -> Result {
    let chain = Committee::new(300, 4, Hash::EMPTY);
    let (file, set) = (serde_json::to_vec(chain.genesis())?, serde_json::to_vec(chain.set())?);
    time("read a genesis of 300", || serde_json::from_slice::<Genesis>(&file));
    time("check its proofs of possession", || chain.genesis().check_possession());
    time(&format!("decode a set of 300, {} bytes", set.len()), || {
        serde_json::from_slice::<ValidatorSet>(&set)
    });

    for per_epoch in [1, 25] {
        let handovers = thousand_changes(chain.clone(), per_epoch)?;
        let bytes: usize = handovers.iter().map(Vec::len).sum();
        let walk = || -> Result<Trust> {
            let mut trust = Trust::new(chain.genesis());
            for bytes in &handovers {
                trust.advance(&Handover::from_bytes(bytes)?)?;
            }
            Ok(trust)
        };
        assert_eq!(walk()?.latest().serial(), 1000);
        time(&format!("1,000 changes in {} handovers, {bytes} bytes", handovers.len()), walk);
    }
    Ok(())
}

/// Adds a newcomer and removes the oldest by turns, so the set stays at 300 or 301.
fn thousand_changes(mut chain: Committee, per_epoch: usize) -> Result<Vec<Vec<u8>>> {
    let action = |serial: usize| match serial % 2 {
        0 => Action::Add(candidate(300 + serial / 2)),
        _ => Action::Remove(candidate(serial / 2).validator.mesh_key),
    };
    let mut handovers = Vec::new();
    for first in (0..1000).step_by(per_epoch) {
        let serials = first..first + per_epoch;
        let changes = chain.changes(serials.map(action));
        let mut tip = chain.extend(Hash::EMPTY, Vec::new(), changes);
        while !chain.genesis().epochs().is_last(tip.height()) {
            tip = chain.step();
        }
        handovers.push(tip.handover().ok_or("no change was accepted")?.to_bytes());
    }
    Ok(handovers)
}

/// Each from a sender of its own, which is the dearest case.
fn payments(people: &Population, chain: &Committee, count: u64) -> Vec<Transfer> {
    let pay = |index| {
        let to = people.address(people.accounts - 1 - index);
        Some(people.key(index)?.transfer(chain.genesis().chain_id(), to, 1, 0))
    };
    (0..count).filter_map(pay).collect()
}

fn signatures() {
    let chain = Committee::new(4, 4, Hash::EMPTY);
    let (id, people) = (chain.genesis().chain_id(), Population::new("costs", 1_000_000));
    for count in [30, 300, 3000, 20_000] {
        let good = payments(&people, &chain, count);
        time(&format!("{count} signatures in a batch"), || all_signed(id, &good));
    }
    let good = payments(&people, &chain, 3000);
    time("3000 one by one", || good.iter().all(|transfer| transfer.is_signed(id)));
    for forged in [1, 30, 300, 3000] {
        let mut mixed = good.clone();
        mixed.iter_mut().step_by(3000 / forged).for_each(|transfer| transfer.amount += 1);
        time(&format!("find {forged} forged among 3000"), || {
            badly_signed(id, &Vec::from_iter(Unit::all(&mixed)))
        });
    }
}

fn execution() -> Result {
    let (chain, people) = (Committee::new(4, 4, Hash::EMPTY), Population::new("costs", 2_000_000));
    let leaves: Vec<_> = (0..people.accounts).map(|index| people.leaf(index)).collect();
    let state = Fragment::from_leaves(Position::ROOT, &leaves)?;
    for count in [3000, 20_000] {
        let transfers = payments(&people, &chain, count);
        let touched = keys(&transfers);
        let witness = Paths::from(state.prove(Position::ROOT, &touched).ok_or("no root")?);
        let changes =
            Vec::from_iter(execute(&witness, &transfers, FREE)?.after().leaves().copied());
        let block = chain.propose(Hash::EMPTY, transfers.clone(), Vec::new()).to_bytes();
        time(&format!("{count} transfers: decode the block"), || Block::from_bytes(&block));
        time("  list its keys", || keys(&transfers));
        time("  execute it among 2 million accounts", || {
            execute(witness.clone(), &transfers, FREE)
        });
        time("  the trie's update alone", || witness.update(&changes));
        time("  look up in one walk", || witness.get_many(&touched));
        let each = || transfers.iter().flat_map(|t| [t.from, t.to]).map(|a| witness.get(&a.key()));
        time("  look up from the root for each", || each().collect::<Vec<_>>());
    }
    Ok(())
}

/// What is left for a vote when a block's 30,000 paths were read three blocks before, in five
/// batches, among 1.5 billion accounts.
fn vote() -> Result {
    const TRANSFERS: usize = 15_000;
    let (chain, people) = (Committee::new(4, 4, Hash::EMPTY), Population::new("costs", 1 << 30));
    let transfers = payments(&people, &chain, 4 * TRANSFERS as u64);
    let indexes =
        (0..transfers.len() as u64).flat_map(|index| [index, people.accounts - 1 - index]);
    let state = among_billions(indexes.map(|index| people.leaf(index)).collect())?;
    let (earlier, block) = transfers.split_at(3 * TRANSFERS);

    let batch = |batch| state.prove(Position::ROOT, &keys(batch)).map(Paths::from);
    let mut pieces: Vec<_> = block.chunks(TRANSFERS / 5).filter_map(batch).collect();
    let mut root = state.hash();
    pieces.push(state.into());
    for transfers in earlier.chunks(TRANSFERS) {
        let update = execute(Paths::gather(root, &keys(transfers), &pieces).0, transfers, FREE)?;
        root = update.after().hash();
        pieces.insert(0, update.after().clone());
    }
    pieces.pop();

    let touched = keys(block);
    let witness = Paths::gather(root, &touched, &pieces).0;
    let changes = Vec::from_iter(execute(&witness, block, FREE)?.after().leaves().copied());
    println!("{witness:?}, {} bytes in memory", witness.heap_bytes());
    time("list the block's keys", || keys(block));
    time("gather their paths from 3 blocks and 5 batches", || {
        Paths::gather(root, &touched, &pieces)
    });
    time("find their holes below 3 blocks", || {
        Paths::gather(root, &touched, &pieces[..3]).0.holes(&touched)
    });
    time("execute", || execute(&witness, block, FREE));
    time("  look up", || witness.get_many(&touched));
    time("  the trie's update", || witness.update(&changes));
    time("make a fragment of the witness", || witness.to_fragment());
    let holes = witness.cut(17, |_| false).holes(&touched);
    let serve = |holes: &[Hole]| {
        let keys: Vec<_> = holes.iter().flat_map(|hole| hole.keys.clone()).collect();
        let (paths, mut reply) = (Paths::gather(root, &keys, &pieces).0, Vec::new());
        holes.iter().for_each(|it| _ = paths.encode_below(it.id.position, &it.keys, &mut reply));
        reply
    };
    let replies = || Vec::from_iter(holes.chunks(1024).map(serve));
    time("serve the paths below depth 17, in requests of 1,024 holes", replies);
    let replies = replies();
    let verify = |(holes, reply): (&[Hole], &Vec<u8>)| {
        let (mut verifier, mut bytes) = (PathsVerifier::default(), &reply[..]);
        holes.iter().try_for_each(|hole| verifier.read(&mut bytes, hole.id, MAX_NODES))?;
        verifier.finish()
    };
    time("verify those", || Vec::from_iter(holes.chunks(1024).zip(&replies).map(verify)));
    time("ask how many cores there are", std::thread::available_parallelism);
    Ok(())
}

/// The paths of `leaves` in a trie that has made-up stubs beside them down to depth 31.
fn among_billions(mut leaves: Vec<Leaf>) -> Result<Fragment> {
    fn stubs_beside(position: Position, leaves: &[Leaf], stubs: &mut Vec<NodeId>) {
        if leaves.is_empty() {
            stubs.push(NodeId { position, hash: Hash(Key::of(&stubs.len().to_le_bytes()).0) });
        } else if position.depth() < 31 {
            let (left, right) = position.split(leaves);
            stubs_beside(position.child(Side::Left), left, stubs);
            stubs_beside(position.child(Side::Right), right, stubs);
        }
    }
    leaves.sort_unstable_by_key(|leaf| leaf.key);
    let mut stubs = Vec::new();
    stubs_beside(Position::ROOT, &leaves, &mut stubs);
    let fringe = Fringe { leaves: &leaves, stubs: &stubs };
    Ok(Fragment::from_fringe(Position::ROOT, fringe).ok_or("the fringe is out of order")?)
}
