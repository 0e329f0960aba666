use commonware_cryptography::Crc32;
use commonware_runtime::{
    Runner as _,
    tokio::{Config, Runner},
};
use kestrel_ledger::engine::round;

use super::*;
use crate::vote_store::{
    VoteStore,
    tests::{A_FINALIZE, VIEW, journal, run},
};

/// A vote's length, kind, round and number.
const RECORD: usize = 12;
const FILES: [&str; 2] = ["votes-0/0000000000000007", "copy-of-votes-0/0000000000000007"];

/// A folder of data format 2, in which the library's own runtime has written these votes.
fn voted(votes: &[u64]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    Runner::new(Config::new().with_storage_directory(folder.path())).start(|it| journal(it, votes));
    ["marks", "copy-of-votes-0"].iter().for_each(|name| fs::create_dir(path(name)).unwrap());
    fs::write(path(&"marks/0000"), []).unwrap();
    if let Ok(own) = fs::read(path(&FILES[0])) {
        fs::write(path(&FILES[1]), &own[PAGE..]).unwrap();
    }
    folder
}

fn header_page() -> Vec<u8> {
    fs::read(voted(&[1]).path().join(FILES[0])).unwrap()[..PAGE].into()
}

fn start(directory: &Path) -> (Vec<u64>, bool) {
    run(VoteStore::open(directory).unwrap(), 0, &[]).unwrap()
}

fn edit(path: PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn the_first_start_moves_the_votes_and_their_highest_round_into_a_log() {
    let folder = voted(&[1, A_FINALIZE]);
    for _ in 0..2 {
        assert_eq!(start(folder.path()), (vec![1, A_FINALIZE], false));
        assert!(FILES.iter().all(|file| !folder.path().join(file).exists()));
        assert_eq!(VoteStore::open(folder.path()).unwrap().marks.highest(), round(0, VIEW));
    }
}

#[test]
fn no_flipped_bit_in_either_file_of_a_view_costs_a_vote() {
    let folder = voted(&[1, 2, 3]);
    let votes = || {
        let found = read(folder.path()).unwrap();
        (parse(Some(&found.views[&round(0, VIEW)]), 0).2, found.lost_up_to)
    };
    let sound = (votes().0, None);
    // The start of each page, and the slots at its end.
    let places = || (0..3 * RECORD + 3).chain(CONTENTS - 1..PAGE);
    for (file, page) in [(FILES[0], 0), (FILES[0], 1), (FILES[1], 0)] {
        for place in places() {
            let flip = || {
                edit(folder.path().join(file), |bytes| {
                    bytes[page * PAGE + place] ^= 1 << (place % 8)
                })
            };
            flip();
            assert_eq!(votes(), sound, "{file} {place}");
            flip();
        }
    }
}

#[test]
fn one_file_of_a_view_that_is_ruined_cut_or_gone_costs_no_vote() {
    let damages: [fn(PathBuf); 5] = [
        |path| edit(path, |bytes| bytes.fill(0x5a)),
        |path| edit(path, |bytes| bytes.fill(0)),
        |path| edit(path, |bytes| bytes.truncate(bytes.len() - 1)),
        |path| edit(path, Vec::clear),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
    ];
    // They take more than a page.
    let votes = Vec::from_iter(0..460);
    let sound = voted(&votes);
    for (damage, file) in damages.into_iter().flat_map(|it| FILES.map(|file| (it, file))) {
        let folder = voted(&[1]);
        for file in FILES {
            fs::copy(sound.path().join(file), folder.path().join(file)).unwrap();
        }
        damage(folder.path().join(file));
        assert_eq!(start(folder.path()), (votes.clone(), false), "{file}");
    }
}

#[test]
fn both_files_of_an_open_view_leave_a_validator_blank_for_as_long_as_they_are_ruined() {
    let folder = voted(&[1, 2, 3]);
    let invert = || {
        FILES.map(|it| {
            edit(folder.path().join(it), |bytes| bytes.iter_mut().for_each(|it| *it ^= 0x5a))
        })
    };
    invert();
    assert_eq!(start(folder.path()), (vec![], true));
    invert();
    assert_eq!(start(folder.path()), (vec![1, 2, 3], false));
}

#[test]
fn a_validator_whose_engine_had_refused_its_journal_is_blank() {
    let folder = voted(&[1]);
    fs::write(folder.path().join(REFUSED), []).unwrap();
    assert_eq!(start(folder.path()), (vec![], true));
}

#[test]
fn a_page_of_another_view_costs_no_vote_in_one_file_and_is_noticed_in_both() {
    for other in [round(0, VIEW - 1), round(1, VIEW)] {
        for (files, votes) in [(0..1, vec![1, 2]), (1..2, vec![1, 2]), (0..2, vec![])] {
            let folder = voted(&[1, 2]);
            FILES[files.clone()].iter().for_each(|it| misdirect(folder.path().join(it), other, 4));
            assert_eq!(start(folder.path()), (votes, files.len() == 2));
        }
    }
}

/// Gives a file a page with valid checksums, as a write that went to the wrong place does.
fn misdirect(path: PathBuf, round: Round, vote: u64) {
    let mut page = (RECORD as u8 - 1, 0u8, round, vote).encode().to_vec();
    let slot = (RECORD as u16, Crc32::checksum(&page)).encode();
    page.resize(CONTENTS, 0);
    page.extend(slot);
    page.resize(PAGE, 0);
    edit(path, |bytes| *bytes = [&bytes[..bytes.len() - PAGE], &page].concat());
}

#[test]
fn a_page_of_another_view_is_noticed_beside_a_file_that_looks_unused() {
    let unused = [(0, vec![0; PAGE]), (0, vec![]), (1, header_page())];
    for (misdirected, other) in unused {
        let folder = voted(&[1, 2, 3]);
        misdirect(folder.path().join(FILES[misdirected]), Round::zero(), 4);
        fs::write(folder.path().join(FILES[1 - misdirected]), other).unwrap();
        assert_eq!(start(folder.path()), (vec![], true));
    }
}

#[test]
fn a_validator_whose_two_files_of_a_view_disagree_says_that_it_is_blank() {
    let folder = voted(&[1, 2, 3]);
    misdirect(folder.path().join(FILES[0]), Round::new(Epoch::zero(), View::new(VIEW)), 4);
    assert_eq!(start(folder.path()), (vec![4], true));
}

/// Starts with a copy and an engine's file that hold these votes.
fn start_with_both(copy: &[u64], own: &[u64]) -> (Vec<u64>, bool) {
    let (folder, rolled_back) = (voted(copy), voted(own));
    fs::copy(rolled_back.path().join(FILES[0]), folder.path().join(FILES[0])).unwrap();
    start(folder.path())
}

/// The copy has a record that a crash kept from being sent. An earlier build, which knows no copies, has
/// then given the engine's file another.
#[test]
fn a_crash_a_rollback_and_an_upgrade_leave_no_validator_blank() {
    let cases: [(&[u64], &[u64]); 3] =
        [(&[1, 2], &[1, 3]), (&[2], &[3, 4]), (&[A_FINALIZE, 2], &[A_FINALIZE, 3])];
    for (copy, own) in cases {
        let (votes, is_blank) = start_with_both(copy, own);
        assert_eq!(votes, own);
        assert!(!is_blank, "a sound disk counts as lost");
    }
}

/// The same bytes are left if that vote was sent, and the earlier build dropped it for a flipped bit.
#[test]
fn a_finalize_that_only_the_copy_has_is_not_put_down_to_a_rollback() {
    assert_eq!(start_with_both(&[1, A_FINALIZE], &[1, 3]), (vec![1, 3], true));
}

#[test]
fn a_vote_that_was_synced_to_both_files_is_not_put_down_to_a_rollback() {
    assert_eq!(start_with_both(&[1, 2, 3], &[1, 4]), (vec![1, 4], true));
}

#[test]
fn a_file_that_is_empty_or_old_does_not_make_up_for_one_that_has_lost_synced_bytes() {
    for (broken, other) in [(0, 1), (1, 0)] {
        for votes in [&[][..], &[1]] {
            let (folder, header) = (voted(&[1, 2, 3]), [PAGE, 0][broken]);
            let old = fs::read(voted(votes).path().join(FILES[other]));
            let empty = [header_page(), vec![0; PAGE]];
            fs::write(folder.path().join(FILES[other]), old.unwrap_or(empty[other].clone()))
                .unwrap();
            edit(folder.path().join(FILES[broken]), |bytes| bytes[header + 4] ^= 1);
            assert_eq!(start(folder.path()), (votes.to_vec(), true));
        }
    }
}

#[test]
fn a_validator_with_zeros_even_in_the_header_and_the_copy_says_that_it_is_blank() {
    let folder = voted(&[1, 2, 3]);
    for file in FILES {
        edit(folder.path().join(file), |bytes| bytes.fill(0));
    }
    assert_eq!(start(folder.path()), (vec![], true));
}

/// A power cut can do this to all validators at once, and they must go on.
#[test]
fn a_write_that_is_torn_in_both_files_is_no_loss() {
    for votes in [&[1][..], &[1, 2], &[1, 2, 3]] {
        let (folder, synced) = (voted(votes), votes.len() - 1);
        for (file, header) in FILES.into_iter().zip([PAGE, 0]) {
            edit(folder.path().join(file), |bytes| {
                bytes[header + RECORD * synced..][..RECORD].fill(0)
            });
        }
        assert_eq!(start(folder.path()), (votes[..synced].to_vec(), false));
    }
}
