//! A joiner keeps all that it has verified, through jumps, restarts and power cuts.

use super::*;

#[test]
fn jumps_reuse_what_did_not_change() {
    let (source, store) = (loaded(20_000), loaded(20_000));
    for _ in 0..5 {
        // One block is skipped and one executed, so each jump leaves a mostly missing head behind.
        let head = commit(&source, 10);
        store.jump(head.height(), head.root()).unwrap();
        execute(&store, &head, 10);
        commit(&source, 10);
        maintain(&store);
    }
    let stale = store.head().unwrap().region(Position::ROOT).unwrap();
    let stale = stale.leaves(&[Position::ROOT], usize::MAX).unwrap().unwrap();
    assert_eq!(stale.len(), 20_000);
    assert!(stale.contains(&leaf(0, 10)), "the newest value is the guess");
    assert!(fill(&store, &source.head().unwrap()) < 200);
    assert!(store.is_complete() && !store.has_stale_state());
}

#[test]
fn a_power_cut_keeps_all_that_was_reported_as_saved() {
    let full = loaded(50_000).head().unwrap();
    let (disk, config) = (MemoryDisk::new(), Config::default());
    let joiner = Store::open_on(disk.clone(), config).unwrap();
    joiner.jump(0, full.root()).unwrap();
    joiner.import(&[full.subtree(Position::ROOT, Limit::Levels(5)).unwrap().unwrap()]).unwrap();
    for part in 0..32 {
        let chunk = full.subtree(Position::of(&Key([part << 3; 32]), 5), ALL).unwrap().unwrap();
        joiner.import(&[chunk]).unwrap();
        // No block comes, as on a halted chain. Maintenance alone must save the fill.
        if part % 3 == 1 {
            maintain(&joiner);
            assert_eq!(joiner.saved().share, joiner.progress());
        }
        let (saved, restarted) = (joiner.saved(), disk.after_power_loss(part.into()));
        let restarted = Store::open_on(restarted, config).unwrap().saved();
        assert!(restarted.share >= saved.share && restarted.complete >= saved.complete);
    }
    assert!(joiner.saved().complete);
}

#[test]
fn any_number_of_restarts_and_jumps_keep_all_that_was_verified() {
    let (source, disk) = (loaded(20_000), MemoryDisk::new());
    for part in 0..8 {
        (0..16).for_each(|_| drop(commit(&source, 1)));
        let tip = commit(&source, 1);
        let store = Store::open_on(disk.clone(), SMALL).unwrap();
        store.jump(tip.height(), tip.root()).unwrap();
        let pieces =
            [(Position::ROOT, Limit::Levels(3)), (Position::of(&Key([part << 5; 32]), 3), ALL)];
        store.import(&pieces.map(|(at, limit)| tip.subtree(at, limit).unwrap().unwrap())).unwrap();
        maintain(&store);
        store.flush().unwrap();
    }
    // The skipped blocks changed 120 leaves, and a leaf's neighbour may come with it.
    let store = Store::open_on(disk, SMALL).unwrap();
    assert!(fill(&store, &source.head().unwrap()) <= 240);
}

#[test]
fn a_flush_keeps_the_witness_of_a_block_that_is_not_final() {
    let (full, disk) = (loaded(2000).head().unwrap(), MemoryDisk::new());
    let joiner = Store::open_on(disk.clone(), SMALL).unwrap();
    let (head, change) = (joiner.jump(0, full.root()).unwrap(), leaf(5, 1));
    joiner.stage(&head, full.prove(&[change.key]).unwrap().update(&[change]).unwrap()).unwrap();
    joiner.flush().unwrap();
    let head = Store::open_on(disk.after_power_loss(0), SMALL).unwrap().head().unwrap();
    assert_eq!(head.holes(&[change.key]).unwrap(), []);
}
