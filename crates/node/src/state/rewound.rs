//! Keeps the state that a rewind gives up, until the node has read a whole one at that height or above.
//!
//! The anchor may lack a few cells that no peer has either, so that its replay fails. What the node had
//! fetched since the jump may then be the only copy. It is kept as hard links in a folder within the
//! store's, which `undo` or an operator can put in the store's place.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use kestrel_store::{Anchor, Store};
use tracing::warn;

use super::aside::{REWOUND, ask_to_put_back, numbered, remove};
use super::room;

const UNFINISHED: &str = "rewound.part";
/// An anchor has this name in a kept state, so that one which an operator puts back is not rewound again.
pub(super) const DORMANT: &str = "dormant";

/// The heights and folders of the states that are kept in the store's `folder`, oldest first.
pub(super) fn list(folder: &Path) -> Vec<(u64, PathBuf)> {
    numbered(folder, REWOUND)
}

/// The same, once a copy that a crash cut short is deleted.
pub(super) fn tidy(folder: &Path) -> Vec<(u64, PathBuf)> {
    let _ = remove(&folder.join(UNFINISHED));
    list(folder)
}

/// Whether the state that is `kept` has an anchor of the same height. The names differ in other fields.
fn has_anchor_like(kept: &Path, anchor: Anchor) -> bool {
    let height = format!("{:016x}", anchor.height());
    let names = fs::read_dir(kept).into_iter().flatten().flatten().map(|it| it.file_name());
    let mut names = names.filter_map(|name| name.into_string().ok());
    names.any(|name| name.ends_with(DORMANT) && name.split('-').nth(1) == Some(&height))
}

/// Those of the `older` kept states that one more rewind to this `anchor` deletes, if they have so much `room`.
fn in_the_way(older: &[(u64, PathBuf)], anchor: Anchor, room: u64) -> Vec<&PathBuf> {
    let between = older.iter().filter(|it| has_anchor_like(&it.1, anchor)).skip(1);
    room::beyond(room, between.map(|it| &it.1).collect())
}

/// Whether a rewind to this `anchor` would delete one of the states that are kept in the store's `folder`.
pub(super) fn would_delete_any(folder: &Path, anchor: Anchor, room: u64) -> bool {
    !in_the_way(&list(folder), anchor, room).is_empty()
}

/// Keeps the head of the `store` in `folder`, and then asks for the rewind, provided that at `least`
/// this share of the anchor is left.
pub(super) fn keep_and_rewind(
    store: &Store,
    folder: &Path,
    least: f64,
) -> Result<bool, kestrel_store::Error> {
    keep_and_rewind_within(store, folder, least, room::for_repeats(folder))
}

/// If rewinds to one anchor repeat, the first state and the last are kept, and as many others as fit in the
/// `room`. One from an earlier anchor stays, since the head has been replayed without what that had fetched.
fn keep_and_rewind_within(
    store: &Store,
    folder: &Path,
    least: f64,
    room: u64,
) -> Result<bool, kestrel_store::Error> {
    let Some((head, anchor)) = store.head().zip(store.anchor()) else { return Ok(false) };
    let (part, older) = (folder.join(UNFINISHED), tidy(folder));
    fs::create_dir(&part)?;
    store.with_files_at_rest(|names| {
        if let Some(anchor) = store.anchor() {
            File::create(part.join(format!("{anchor}.{DORMANT}")))?;
        }
        names.iter().try_for_each(|name| fs::hard_link(folder.join(name), part.join(name)))
    })??;
    File::open(&part)?.sync_all()?;
    // On a halted chain the height repeats.
    let number = older.last().map_or(0, |(last, _)| last + 1).max(head.height());
    fs::rename(&part, folder.join(format!("{REWOUND}{number}")))?;
    File::open(folder)?.sync_all()?;
    for path in in_the_way(&older, anchor, room) {
        warn!(?path, "deletes a kept state: rewinds repeat, and the disk has no room for all");
        // No crash may leave a part of it under its name, which `undo` would put back.
        fs::rename(path, &part)?;
        File::open(folder)?.sync_all()?;
        remove(&part)?;
    }
    store.rewind_if_held(least)
}

/// Has the next start take the `kept` state, with its anchor, in place of the one at this `height`.
pub(super) fn ask_to_undo(folder: &Path, kept: &Path, height: u64) -> io::Result<()> {
    for entry in fs::read_dir(kept)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == DORMANT) {
            fs::rename(&path, path.with_extension("anchor"))?;
        }
    }
    File::open(kept)?.sync_all()?;
    ask_to_put_back(folder, kept, height)
}

#[cfg(test)]
mod tests {
    use kestrel_store::Config;
    use kestrel_trie::{Fragment, Key, Leaf, Lookup, Position, Value};

    use super::*;
    use crate::state::rewind::{least_worth, oldest_needed};

    fn leaves(value: u8) -> Vec<Leaf> {
        let leaf = |key| Leaf { key: Key([key; 32]), value: Value::new(&[value]).unwrap() };
        (0..=255).map(leaf).collect()
    }

    /// Jumps, and fetches the account with this key. Also returns the least share that is worth a rewind.
    fn fetch(folder: &Path, height: u8, key: Key) -> (Store, f64) {
        let store = Store::open(folder, Config::default()).unwrap();
        assert_eq!((store.head().unwrap().height(), store.is_complete()), (0, true));
        let state = Fragment::from_leaves(Position::ROOT, &leaves(height)).unwrap();
        store.jump(height.into(), state.hash()).unwrap();
        store.import(&[state.prove(Position::ROOT, &[key]).unwrap()]).unwrap();
        let least = least_worth(store.anchor().unwrap(), store.progress());
        (store, least)
    }

    /// On a disk that has no room to spare.
    fn fetch_and_rewind(folder: &Path, height: u8, key: Key) {
        let (store, least) = fetch(folder, height, key);
        assert!(keep_and_rewind_within(&store, folder, least, 0).unwrap());
    }

    #[test]
    fn it_is_known_beforehand_which_rewind_deletes_a_kept_state() {
        let home = tempfile::tempdir().unwrap();
        Store::open(home.path(), Config::default()).unwrap().load(leaves(0)).unwrap();
        for (height, deletes) in [(10, false), (100, false), (200, true)] {
            let (store, least) = fetch(home.path(), height, Key([height; 32]));
            let (anchor, before) = (store.anchor().unwrap(), list(home.path()).len());
            assert!(!would_delete_any(home.path(), anchor, u64::MAX));
            assert_eq!(would_delete_any(home.path(), anchor, 0), deletes);
            assert!(keep_and_rewind_within(&store, home.path(), least, 0).unwrap());
            assert_eq!(list(home.path()).len() == before, deletes);
        }
    }

    /// Each of three jumps fetches another account.
    fn assert_three_rewinds_lose_nothing(rewind: fn(&Store, &Path, f64) -> bool) {
        let (home, heights) = (tempfile::tempdir().unwrap(), [10, 100, 200]);
        Store::open(home.path(), Config::default()).unwrap().load(leaves(0)).unwrap();
        for height in heights {
            let (store, least) = fetch(home.path(), height, Key([height; 32]));
            assert!(rewind(&store, home.path(), least));
        }
        let kept = list(home.path());
        assert_eq!(kept.len(), 3, "the only copy of an account is deleted");
        for (height, (_, path)) in heights.into_iter().zip(kept) {
            let (store, key) = (Store::open(path, Config::default()).unwrap(), Key([height; 32]));
            let found = store.head().unwrap().prove(&[key]).unwrap().get(&key);
            assert_eq!(found, Lookup::Present(Value::new(&[height]).unwrap()));
        }
    }

    #[test]
    fn repeated_rewinds_delete_no_state_while_the_disk_has_room() {
        assert_three_rewinds_lose_nothing(|store, folder, least| {
            keep_and_rewind(store, folder, least).unwrap()
        });
    }

    /// A known issue: see `journal/bug-rewound-state-passed-for-whole.md`.
    #[test]
    #[should_panic(expected = "the only copy of an account is deleted")]
    fn repeated_rewinds_lose_no_account_on_a_disk_without_room() {
        assert_three_rewinds_lose_nothing(|store, folder, least| {
            keep_and_rewind_within(store, folder, least, 0).unwrap()
        });
    }

    #[test]
    fn what_was_fetched_since_the_jump_outlives_the_rewind() {
        let (home, key) = (tempfile::tempdir().unwrap(), Key([7; 32]));
        let folder = home.path().join("state");
        Store::open(&folder, Config::default()).unwrap().load(leaves(0)).unwrap();
        [10, 20, 30].into_iter().for_each(|height| fetch_and_rewind(&folder, height, key));
        assert!(Store::open(&folder, Config::default()).unwrap().is_rewound());
        kestrel_store::snapshot(&folder, &home.path().join("snapshot")).unwrap();

        let kept = list(&folder);
        assert_eq!(Vec::from_iter(kept.iter().map(|it| it.0)), [10, 30]);
        for (height, path) in kept {
            let store = Store::open(path, Config::default()).unwrap();
            let found = store.head().unwrap().prove(&[key]).unwrap().get(&key);
            assert_eq!(found, Lookup::Present(Value::new(&[height as u8]).unwrap()));
            assert!(!store.is_suspect() && store.anchor().is_none(), "it would be rewound again");
        }
    }

    #[test]
    fn a_rewind_to_a_later_anchor_deletes_no_state_that_an_earlier_one_gave_up() {
        let (home, key) = (tempfile::tempdir().unwrap(), Key([7; 32]));
        let open = || Store::open(home.path(), Config::default()).unwrap();
        open().load(leaves(0)).unwrap();
        [10, 20].into_iter().for_each(|height| fetch_and_rewind(home.path(), height, key));
        let store = open();
        let head = store.head().unwrap();
        let update = head.prove(&[key]).unwrap().update(&leaves(1)[7..8]).unwrap();
        store.finalize(&store.stage(&head, update).unwrap()).unwrap();
        store.jump(30, kestrel_trie::Hash([7; 32])).unwrap();
        for _ in 0..3 {
            assert!(keep_and_rewind_within(&store, home.path(), 1.0, 0).unwrap());
        }
        assert_eq!(Vec::from_iter(list(home.path()).iter().map(|it| it.0)), [10, 20, 30, 32]);
    }

    #[test]
    fn a_replay_keeps_the_blocks_that_the_kept_anchor_needs() {
        let (home, key) = (tempfile::tempdir().unwrap(), Key([7; 32]));
        let open = || Store::open(home.path(), Config::default()).unwrap();
        open().load(leaves(0)).unwrap();
        fetch_and_rewind(home.path(), 3, key);
        let (store, given_up) = (open(), list(home.path()).pop());
        let needed = [1, 2, 3].map(|height| {
            let head = store.head().unwrap();
            let update = head.prove(&[key]).unwrap().update(&leaves(height)[7..8]).unwrap();
            store.finalize(&store.stage(&head, update).unwrap()).unwrap();
            store.flush().unwrap();
            oldest_needed(&store, given_up.as_ref())
        });
        assert_eq!(needed, [Some(0), Some(0), Some(3)]);
    }

    fn opened_with_a_ruined_anchor(folder: &Path) -> Store {
        Store::open(folder, Config::default()).unwrap().load(leaves(0)).unwrap();
        let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let runs = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "run")));
        fetch_and_rewind(folder, 10, Key([7; 32]));
        runs.iter().for_each(|run| fs::write(run, [0; 100]).unwrap());
        Store::open(folder, Config::default()).unwrap()
    }

    #[test]
    fn a_store_does_not_go_back_to_an_anchor_that_has_rotted() {
        let folder = tempfile::tempdir().unwrap();
        let store = opened_with_a_ruined_anchor(folder.path());
        assert!(store.progress() > 0.0, "it holds nothing now");
    }

    #[test]
    fn a_rewind_that_was_undone_can_be_made_again() {
        let (home, key) = (tempfile::tempdir().unwrap(), Key([7; 32]));
        let open = || Store::open(home.path(), Config::default()).unwrap();
        open().load(leaves(0)).unwrap();
        fetch_and_rewind(home.path(), 10, key);
        assert!(open().is_rewound());

        ask_to_undo(home.path(), &list(home.path())[0].1, 0).unwrap();
        crate::state::aside::put_back(home.path()).unwrap();
        let store = open();
        let found = store.head().unwrap().prove(&[key]).unwrap().get(&key);
        assert_eq!(found, Lookup::Present(Value::new(&[10]).unwrap()));
        assert!(keep_and_rewind(&store, home.path(), 1.0).unwrap(), "the anchor is gone");
        drop(store);
        let store = open();
        assert!(store.is_rewound() && store.is_complete() && store.check().unwrap().is_sound());
    }

    #[test]
    fn a_store_that_asks_again_does_not_go_back_to_an_anchor_that_nobody_can_complete() {
        let folder = tempfile::tempdir().unwrap();
        let store = opened_with_a_ruined_anchor(folder.path());
        let least = least_worth(store.anchor().unwrap(), store.progress());
        assert!(keep_and_rewind(&store, folder.path(), least).unwrap());
        drop(store);
        let store = Store::open(folder.path(), Config::default()).unwrap();
        assert!(store.progress() > 0.0, "it holds nothing now");
        assert_eq!(store.anchor(), None, "it would be asked for again");
    }
}
