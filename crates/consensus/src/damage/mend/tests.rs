//! These use the engine's own journal, so they also fail if a new release changes its format.

use std::{sync::Arc, time::SystemTime};

use commonware_codec::{DecodeExt, FixedSize};
use commonware_cryptography::certificate::Scheme;
use commonware_runtime::{
    ReadOptions, Runner as _, Supervisor,
    buffer::paged::{CacheRef, page_size},
    tokio::{Config, Runner},
};
use commonware_storage::journal::segmented::variable::{self, Journal};
use commonware_utils::NZUsize;
use kestrel_ledger::testing::Committee;
use kestrel_trie::Hash;

use super::*;
use crate::{
    clock::WallClock, damage, files::Sparing, params::BUFFER, signing::watermarks::Watermarks,
};

const VIEW: u64 = 7;
/// A vote's length, kind, round and number.
const RECORD: usize = 12;
/// Records with any other number are `notarize`s.
const A_FINALIZE: u64 = 1000;
const A_CERTIFICATE: u64 = 1001;
const FILES: [&str; 2] = ["votes-0/0000000000000007", "copy-of-votes-0/0000000000000007"];

/// Starts as a validator does whose tip is of view `decided`, and syncs `votes` one by one. Returns the
/// votes that the engine found, and whether the disk is blank.
fn start(directory: &Path, decided: u64, votes: &[u64]) -> (Vec<u64>, bool) {
    start_syncing(directory, decided, votes, async || {})
}

fn start_syncing(
    directory: &Path,
    decided: u64,
    votes: &[u64],
    sync_tip: impl AsyncFn(),
) -> (Vec<u64>, bool) {
    Runner::new(Config::new().with_storage_directory(directory)).start(async |context| {
        let round = |view| Round::new(Epoch::zero(), View::new(view));
        let marks = Watermarks::new(context.child("marks"));
        marks.mark(round(0)).await.unwrap();
        let disk = Sparing::new(context, directory, Arc::new(WallClock::new(SystemTime::now)));
        let config = crate::Config::new(directory.into(), ([127, 0, 0, 1], 0).into());
        let decided = Some(round(decided));
        damage::set_aside(disk.child("damage"), &config, &marks, decided, sync_tip).await.unwrap();

        let config = variable::Config {
            partition: journal_partition(Epoch::zero()),
            compression: None,
            codec_config: ((), (), ()),
            page_cache: CacheRef::new(page_size(4096), NZUsize!(1)),
            write_buffer: BUFFER,
        };
        let journal =
            Journal::<_, (u8, Round, u64)>::init(disk.child("journal"), config).await.unwrap();
        let mut replay = journal.replay(0, 0, BUFFER, ReadOptions::DONT_CACHE).await.unwrap();
        let mut found = Vec::new();
        while let Some(entry) = replay.next().await {
            found.push(entry.unwrap().3.2);
        }
        let mut journal = replay.finish().unwrap();
        for vote in votes {
            let kind = match *vote {
                A_FINALIZE => FINALIZE,
                A_CERTIFICATE => 1,
                _ => 0,
            };
            let record = (kind, round(VIEW), *vote);
            journal = journal.append(VIEW, &record).await.unwrap().0.sync(VIEW).await.unwrap();
        }
        let is_blank = marks.is_blank().await.unwrap();
        assert_eq!(marks.is_damaged().await.unwrap(), is_blank);
        (found, is_blank)
    })
}

fn voted(votes: &[u64]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    start(folder.path(), 0, votes);
    assert!(plan(folder.path(), &|| false).unwrap().is_empty(), "sound files need no repair");
    folder
}

fn edit(path: PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn no_flipped_bit_in_either_file_of_a_view_costs_a_vote() {
    let folder = voted(&[1, 2, 3]);
    // The start of each page, and the slots at its end.
    let places = || (0..3 * RECORD + 3).chain(CONTENTS - 1..PAGE);
    for (file, page) in [(FILES[0], 0), (FILES[0], 1), (FILES[1], 0)] {
        for place in places() {
            edit(folder.path().join(file), |bytes| bytes[page * PAGE + place] ^= 1 << (place % 8));
            assert_eq!(start(folder.path(), 0, &[]), (vec![1, 2, 3], false), "{file} {place}");
        }
    }
}

#[test]
fn a_file_that_is_ruined_cut_or_gone_costs_no_vote_and_nor_does_the_other_after_a_start() {
    let damages: [fn(PathBuf); 5] = [
        |path| edit(path, |bytes| bytes.fill(0x5a)),
        |path| edit(path, |bytes| bytes.fill(0)),
        |path| edit(path, |bytes| bytes.truncate(bytes.len() - 1)),
        |path| edit(path, Vec::clear),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
    ];
    // They take more than a page.
    let mut votes = Vec::from_iter(0..460);
    let folder = voted(&votes);
    for (damage, file) in damages.into_iter().flat_map(|it| FILES.map(|file| (it, file))) {
        damage(folder.path().join(file));
        assert_eq!(start(folder.path(), 0, &[9]), (votes.clone(), false), "{file}");
        votes.push(9);
    }
}

#[test]
fn a_validator_that_has_lost_both_files_of_an_open_view_says_that_it_is_blank() {
    for (decided, is_blank) in [(VIEW - 1, true), (VIEW, false)] {
        let folder = voted(&[1, 2, 3]);
        for file in FILES {
            edit(folder.path().join(file), |bytes| bytes.fill(0x5a));
        }
        assert_eq!(start(folder.path(), decided, &[]), (vec![], is_blank));
        assert!(folder.path().join(FILES[0]).exists(), "the highest round is forgotten");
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
fn a_page_of_another_view_costs_no_vote_in_one_file_and_is_noticed_in_both() {
    for (epoch, view) in [(0, VIEW - 1), (1, VIEW)] {
        let (folder, other) = (voted(&[1, 2, 3]), Round::new(Epoch::new(epoch), View::new(view)));
        for file in FILES {
            misdirect(folder.path().join(file), other, 4);
            assert_eq!(start(folder.path(), 0, &[]), (vec![1, 2, 3], false), "{file}");
        }
        for file in FILES {
            misdirect(folder.path().join(file), other, 4);
        }
        assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
    }
}

#[test]
fn a_page_of_another_view_is_noticed_beside_a_file_that_looks_unused() {
    let unused = [(0, vec![0; PAGE]), (0, vec![]), (1, crate::naming::header(0))];
    for (misdirected, other) in unused {
        let folder = voted(&[1, 2, 3]);
        misdirect(folder.path().join(FILES[misdirected]), Round::zero(), 4);
        fs::write(folder.path().join(FILES[1 - misdirected]), other).unwrap();
        assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
    }
}

#[test]
fn a_validator_whose_two_files_of_a_view_disagree_says_that_it_is_blank() {
    let folder = voted(&[1, 2, 3]);
    misdirect(folder.path().join(FILES[0]), Round::new(Epoch::zero(), View::new(VIEW)), 4);
    assert_eq!(start(folder.path(), 0, &[]), (vec![4], true));
}

/// Starts with a copy and an engine's file that hold these votes.
fn start_with_both(copy: &[u64], own: &[u64]) -> (Vec<u64>, bool) {
    let (folder, rolled_back) = (voted(copy), voted(own));
    fs::copy(rolled_back.path().join(FILES[0]), folder.path().join(FILES[0])).unwrap();
    start(folder.path(), 0, &[])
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
fn nor_is_a_vote_that_was_synced_to_both_files() {
    assert_eq!(start_with_both(&[1, 2, 3], &[1, 4]), (vec![1, 4], true));
}

#[test]
fn a_file_that_is_empty_or_old_does_not_make_up_for_one_that_has_lost_synced_bytes() {
    for (broken, other) in [(0, 1), (1, 0)] {
        for votes in [&[][..], &[1]] {
            let (folder, header) = (voted(&[1, 2, 3]), [PAGE, 0][broken]);
            let old = fs::read(voted(votes).path().join(FILES[other]));
            let empty = [crate::naming::header(0), vec![0; PAGE]];
            fs::write(folder.path().join(FILES[other]), old.unwrap_or(empty[other].clone()))
                .unwrap();
            edit(folder.path().join(FILES[broken]), |bytes| bytes[header + 4] ^= 1);
            assert_eq!(start(folder.path(), 0, &[]), (votes.to_vec(), true));
        }
    }
}

#[test]
fn a_validator_with_zeros_even_in_the_header_and_the_copy_says_that_it_is_blank() {
    let folder = voted(&[1, 2, 3]);
    for file in FILES {
        edit(folder.path().join(file), |bytes| bytes.fill(0));
    }
    assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
}

#[test]
fn a_copy_that_an_earlier_build_has_left_behind_is_deleted_with_the_old_epochs() {
    let (folder, later) = (voted(&[1]), Round::new(Epoch::new(2), View::zero()));
    for part in ["votes-0", "marks"] {
        fs::remove_dir_all(folder.path().join(part)).unwrap();
    }
    Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
        let marks = Watermarks::new(context.child("marks"));
        marks.mark(later).await.unwrap();
        let disk = Sparing::new(context, folder.path(), Arc::new(WallClock::new(SystemTime::now)));
        let config = crate::Config::new(folder.path().into(), ([127, 0, 0, 1], 0).into());
        damage::set_aside(disk, &config, &marks, Some(later), async || {}).await.unwrap();
        marks.forget_before(later.epoch()).await.unwrap();
    });
    assert_eq!(FILES.map(|file| folder.path().join(file).exists()), [false; 2]);
}

#[test]
fn a_validator_that_gives_up_all_its_votes_says_that_it_is_blank() {
    let folder = voted(&[1]);
    damage::report_damage(folder.path(), &damage::Damage::Everything).unwrap();
    assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
}

#[test]
fn a_journal_that_the_engine_has_refused_is_kept_if_it_can_be_mended() {
    let folder = voted(&[1]);
    edit(folder.path().join(FILES[0]), |bytes| bytes[0] ^= 1);
    damage::report_damage(folder.path(), &damage::Damage::Everything).unwrap();
    assert_eq!(start(folder.path(), 0, &[]), (vec![1], false));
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
        assert_eq!(start(folder.path(), 0, &[8]), (votes[..synced].to_vec(), false));
        assert_eq!(start(folder.path(), 0, &[]), ([&votes[..synced], &[8]].concat(), false));
    }
}

/// Ruins both files of the view until the result is called. It is their inodes that recover, whatever
/// names they have by then.
fn fail(directory: &Path) -> impl FnOnce() + use<> {
    let files = FILES.map(|file| {
        let path = directory.join(file);
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, vec![0x5a; bytes.len()]).unwrap();
        (fs::File::options().write(true).open(path).unwrap(), bytes)
    });
    || files.into_iter().for_each(|(mut file, bytes)| file.write_all(&bytes).unwrap())
}

#[test]
fn votes_that_were_given_up_are_taken_back_when_their_files_recover() {
    let folder = voted(&[1, A_FINALIZE]);
    for _episode in 0..2 {
        let recover = fail(folder.path());
        assert_eq!(start(folder.path(), 0, &[A_CERTIFICATE]), (vec![], true));
        // Other damage replaces the folder `damaged`.
        damage::report_damage(folder.path(), &damage::Damage::Blocks).unwrap();
        assert_eq!(start(folder.path(), 0, &[]), (vec![A_CERTIFICATE], true));
        recover();
        assert_eq!(start(folder.path(), 0, &[]), (vec![1, A_FINALIZE], false));
    }
}

#[test]
fn they_are_taken_back_only_once_the_tip_is_synced() {
    let folder = voted(&[1]);
    let recover = fail(folder.path());
    let never = async || panic!("a start that trusts no tip has waited for the archive");
    assert_eq!(start_syncing(folder.path(), 0, &[], never), (vec![], true));
    recover();
    let was_blank = std::cell::Cell::new(false);
    // A mark's name is in hex.
    let sync_tip = async || was_blank.set(folder.path().join("marks/626c616e6b").exists());
    assert_eq!(start_syncing(folder.path(), VIEW - 1, &[], sync_tip), (vec![1], false));
    assert!(was_blank.get(), "the blankness ended on the word of a tip in memory");
}

#[test]
fn they_do_not_replace_a_vote_that_was_signed_meanwhile() {
    let folder = voted(&[1]);
    let recover = fail(folder.path());
    start(folder.path(), 0, &[2]);
    recover();
    assert_eq!(start(folder.path(), 0, &[]), (vec![2], true));
}

/// A repeated `nullify` leaves only a mark, so the votes are taken back. The fence then stands in for it.
#[test]
fn a_nullify_that_has_only_a_mark_is_followed_by_no_other_vote_in_its_view() {
    use kestrel_safety::{Claim, Fence, Permission};

    let (folder, round) = (voted(&[1]), |view| Round::new(Epoch::zero(), View::new(view)));
    let mark_and_read = |view| {
        Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
            let marks = Watermarks::new(context);
            marks.mark(round(view)).await.unwrap();
            marks.highest().await.unwrap()
        })
    };
    let recover = fail(folder.path());
    assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
    mark_and_read(VIEW);
    recover();
    assert_eq!(start(folder.path(), 0, &[]), (vec![1], false));

    // To enter the view took a certificate of the one before. One honest signer of that is enough.
    let (voters, on_disk) = ([0, 1, 2, 3], mark_and_read(0));
    assert_eq!(on_disk, round(VIEW));
    let mut fence = Fence::new(0, on_disk, false);
    fence.catch_up(Epoch::zero(), false);
    for (voter, view) in [(1, 0), (2, 0), (3, VIEW - 1)] {
        let signed = round(view);
        fence.hear(voter, Claim { signed, ever_signed: Some(signed), timed_out: round(VIEW) });
        assert_ne!(fence.permission(round(VIEW), &voters), Permission::Everything);
    }
    assert_eq!(fence.permission(round(VIEW), &voters), Permission::Nullify);
}

#[test]
fn a_disk_that_has_lost_other_votes_too_stays_blank() {
    let losses: [fn(&Path); 2] = [
        |folder| drop(fail(folder)),
        |folder| damage::report_damage(folder, &damage::Damage::Everything).unwrap(),
    ];
    for (lose, is_first) in losses.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let folder = voted(&[1]);
        if is_first {
            lose(folder.path());
            start(folder.path(), 0, &[2]);
        }
        let recover = fail(folder.path());
        start(folder.path(), 0, &[3]);
        if !is_first {
            lose(folder.path());
            start(folder.path(), 0, &[]);
        }
        recover();
        assert!(start(folder.path(), 0, &[]).1, "{is_first}");
    }
}

#[test]
fn files_that_come_back_empty_are_not_taken_back() {
    for length in [0, PAGE, 2 * PAGE] {
        let folder = voted(&[1]);
        drop(fail(folder.path()));
        start(folder.path(), 0, &[]);
        for kept in fs::read_dir(folder.path().join("unread.votes")).unwrap() {
            fs::write(kept.unwrap().path(), vec![0; length]).unwrap();
        }
        assert_eq!(start(folder.path(), 0, &[]), (vec![], true));
    }
}

#[test]
fn what_the_engine_writes_later_does_not_pass_for_votes_that_were_zeroed() {
    for crashed_before_the_copy in [false, true] {
        let folder = voted(&[1, A_FINALIZE]);
        for file in FILES {
            edit(folder.path().join(file), |bytes| bytes.fill(0));
        }
        if crashed_before_the_copy {
            start(folder.path(), 0, &[]);
            let copy = folder.path().join(FILES[1]);
            fs::remove_file(&copy).unwrap();
            fs::hard_link(folder.path().join("unread.votes/0-7-copy"), copy).unwrap();
        }
        assert_eq!(start(folder.path(), 0, &[A_CERTIFICATE]), (vec![], true));
        assert!(unread::plan(folder.path(), None).is_none(), "{crashed_before_the_copy}");
        assert_eq!(start(folder.path(), 0, &[]), (vec![A_CERTIFICATE], true));
    }
}

#[test]
fn votes_that_were_taken_back_do_not_make_up_for_a_loss_under_an_earlier_build() {
    let folder = voted(&[1]);
    let recover = fail(folder.path());
    start(folder.path(), 0, &[]);
    recover();
    assert_eq!(start(folder.path(), 0, &[]), (vec![1], false));
    Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
        commonware_runtime::Storage::open(&context, "marks", b"blank").await.unwrap();
    });
    assert!(start(folder.path(), 0, &[]).1);
}

#[test]
fn a_crash_at_any_step_of_taking_votes_back_loses_none() {
    for steps in 1..=3 {
        let folder = voted(&[1, 2]);
        let recover = fail(folder.path());
        start(folder.path(), 0, &[A_CERTIFICATE]);
        recover();
        let mut repair = unread::plan(folder.path(), None).unwrap().remove(0);
        repair.files.truncate(steps);
        repair.apply(folder.path(), folder.path()).unwrap();
        assert_eq!(start(folder.path(), 0, &[]), (vec![1, 2], false));
    }
}

#[test]
fn the_engine_tags_its_votes_as_this_module_expects() {
    use commonware_consensus::simplex::types::{Artifact, Finalize, Notarize, Nullify};

    use crate::signing::scheme::Guarded;

    let step = Committee::new(4, 100, Hash([0; 32])).step();
    let proposal = step.certificate.to_finalization::<Guarded>().proposal;
    let signed = <(u8, [u8; <Guarded as Scheme>::Signature::SIZE])>::encode(&(0, [0; _]));
    let attestation = || DecodeExt::decode(signed.clone()).unwrap();
    let votes: [Artifact<Guarded, _>; 3] = [
        Artifact::Notarize(Notarize { proposal: proposal.clone(), attestation: attestation() }),
        Artifact::Nullify(Nullify { round: proposal.round, attestation: attestation() }),
        Artifact::Finalize(Finalize { proposal, attestation: attestation() }),
    ];
    assert_eq!(votes.map(|it| it.encode()[0]), VOTES);
}
