//! These use the engine's own journal, so they also fail if a new release changes its format.

use commonware_codec::{DecodeExt, FixedSize};
use commonware_cryptography::certificate::Scheme;
use commonware_runtime::{
    Metrics, ReadOptions, Storage,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::journal::segmented::variable::{self, Journal};
use commonware_utils::NZUsize;
use futures::{FutureExt, future::pending};
use kestrel_disk::MemoryDisk;
use kestrel_ledger::{engine::round, testing::Committee};
use kestrel_trie::Hash;

use super::*;
use crate::{
    params::BUFFER,
    runtime::{self, journal_partition},
};

pub(super) const VIEW: u64 = 7;
/// Records with any other number are `notarize`s.
pub(super) const A_FINALIZE: u64 = 1000;
const A_CERTIFICATE: u64 = 1001;
/// The bytes of the log that one vote takes.
const RECORD: usize = 2 * PAGE;

/// Has the engine's journal sync `votes` one by one, and returns those that it found before.
pub(super) async fn journal(context: impl Storage + Metrics, votes: &[u64]) -> Vec<u64> {
    let config = variable::Config {
        partition: journal_partition(Epoch::zero()),
        compression: None,
        codec_config: ((), (), ()),
        page_cache: CacheRef::new(page_size(PAGE as u32), NZUsize!(1)),
        write_buffer: BUFFER,
    };
    let journal = Journal::<_, (u8, Round, u64)>::init(context, config).await.unwrap();
    let mut replay = journal.replay(0, 0, BUFFER, ReadOptions::DONT_CACHE).await.unwrap();
    let mut found = Vec::new();
    while let Some(entry) = replay.next().await {
        found.push(entry.unwrap().3.2);
    }
    let mut journal = replay.finish().unwrap();
    for vote in votes {
        let kind = match *vote {
            A_FINALIZE => 5,
            A_CERTIFICATE => 1,
            _ => 0,
        };
        let record = (kind, round(0, VIEW), *vote);
        journal = journal.append(VIEW, &record).await.unwrap().0.sync(VIEW).await.unwrap();
    }
    found
}

/// Starts as a validator does whose tip is of view `decided`, and signs `votes`. Returns the votes that
/// the engine found, and whether the disk is blank.
pub(super) fn run(
    store: VoteStore,
    decided: u64,
    votes: &[u64],
) -> Result<(Vec<u64>, bool), Error> {
    runtime::run(store.into(), Default::default(), async |context| {
        let store = context.votes().clone();
        store.settle(Some(round(0, decided)), async {}).await.map_err(Error::Disk)?;
        let is_blank = store.marks.is_blank();
        assert_eq!(store.marks.is_damaged(), is_blank);
        Ok((journal(context, votes).await, is_blank))
    })
}

fn open(disk: &MemoryDisk) -> io::Result<VoteStore> {
    VoteStore::on(
        Arc::new(disk.clone()),
        Arc::new(disk.folder(MARKS_FOLDER)),
        tempfile::tempdir()?.path(),
    )
}

fn start(disk: &MemoryDisk, votes: &[u64]) -> (Vec<u64>, bool) {
    run(open(disk).unwrap(), 0, votes).unwrap()
}

fn voted(votes: &[u64]) -> MemoryDisk {
    let disk = MemoryDisk::new();
    open(&disk).unwrap().marks.end_blankness_at(round(0, 0)).unwrap();
    start(&disk, votes);
    disk
}

/// Those of the newest log.
fn files(disk: &MemoryDisk) -> [String; 2] {
    let mut names = disk.list().unwrap();
    names.retain(|name| name.ends_with(".a") || name.ends_with(".b"));
    names.sort_by_key(|name| (name.len(), name.clone()));
    names.last_chunk().unwrap().clone()
}

/// Returns the bytes from before.
fn edit(disk: &MemoryDisk, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    assert!(file.is_read(0, &mut bytes));
    let before = bytes.clone();
    change(&mut bytes);
    file.truncate(0).and_then(|()| file.write(0, &bytes)).and_then(|()| file.sync()).unwrap();
    before
}

/// Ruins both files until the result is called.
fn fail(disk: &MemoryDisk) -> impl FnOnce() {
    let sound = files(disk).map(|name| (edit(disk, &name, |bytes| bytes.fill(0x5a)), name));
    || {
        for (bytes, name) in sound {
            disk.create(&name).unwrap().write(0, &bytes).unwrap();
        }
    }
}

#[test]
fn a_vote_is_durable_with_the_certificates_before_it_and_a_later_certificate_is_not_synced() {
    let disk = voted(&[A_CERTIFICATE, A_FINALIZE, A_CERTIFICATE]).synced_copy();
    assert_eq!(open(&disk).unwrap().marks.highest(), round(0, VIEW));
    assert_eq!(start(&disk, &[]), (vec![A_CERTIFICATE, A_FINALIZE], false));
}

/// A power cut can strike all validators at once, and they must go on.
#[test]
fn a_power_cut_at_any_step_loses_no_sent_vote_and_leaves_no_disk_blank() {
    for changes in 0.. {
        let disk = voted(&[1]);
        disk.fail_after(Some(changes));
        let is_sent = open(&disk).is_ok_and(|store| run(store, 0, &[2]).is_ok());
        for seed in 0..20 {
            let (votes, is_blank) = start(&disk.after_power_loss(seed), &[]);
            assert!(
                !is_blank && (votes == [1, 2] || (votes == [1] && !is_sent)),
                "{changes} {seed}"
            );
        }
        if is_sent {
            break;
        }
    }
}

#[test]
fn a_vote_whose_sync_has_failed_is_not_sent_and_is_in_both_files_or_neither_after_a_start() {
    for (syncs, lost) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let disk = voted(&[1]);
        disk.fail_one_sync_after(syncs);
        assert!(matches!(run(open(&disk).unwrap(), 0, &[2]), Err(Error::Disk(_))));
        let (found, disk) = (start(&disk, &[]), disk.synced_copy());
        disk.remove(&files(&disk)[lost]).unwrap();
        assert_eq!(start(&disk, &[]), (found.0, false));
    }
}

/// The cache also keeps the bytes of a failed sync, which the next boot loses.
#[test]
fn a_start_reads_the_device_and_not_the_cache() {
    let disk = voted(&[1]);
    files(&disk).iter().for_each(|name| disk.rot_under_cache(name, PAGE));
    assert_eq!(start(&disk, &[]), (vec![], true));
}

#[test]
fn no_flipped_bit_in_either_file_costs_a_vote() {
    let disk = voted(&[1, 2]);
    for name in files(&disk) {
        // Every byte of a sector's header, and some bytes of every sector.
        for place in (PAGE..PAGE + 16).chain((0..PAGE + 2 * RECORD).step_by(251)) {
            let disk = disk.synced_copy();
            disk.rot(&name, place);
            assert_eq!(start(&disk, &[]), (vec![1, 2], false), "{name} {place}");
        }
    }
}

#[test]
fn damage_to_different_sectors_of_the_two_files_costs_no_vote() {
    let disk = voted(&[1, 2]);
    for sector in 0..(PAGE + 2 * RECORD) / 512 {
        disk.rot(&files(&disk)[sector % 2], sector * 512);
    }
    assert_eq!(start(&disk, &[]), (vec![1, 2], false));
}

#[test]
fn a_file_that_is_ruined_cut_or_gone_costs_no_vote_and_nor_does_the_other_after_a_start() {
    let damages: [fn(&MemoryDisk, &str); 7] = [
        |disk, name| drop(edit(disk, name, |bytes| bytes.fill(0x5a))),
        |disk, name| drop(edit(disk, name, |bytes| bytes.fill(0))),
        |disk, name| drop(edit(disk, name, |bytes| bytes.truncate(bytes.len() - 1))),
        |disk, name| drop(edit(disk, name, Vec::clear)),
        |disk, name| disk.remove(name).unwrap(),
        |disk, name| disk.set_bad_sectors(name, 0..1 << 20),
        |disk, name| disk.set_unopenable(name, true),
    ];
    // They take more than a page, and several logs.
    let mut votes = Vec::from_iter(0..460);
    let disk = voted(&votes);
    assert!(disk.used_bytes() < 3 << 20);
    for (damage, copy) in damages.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        damage(&disk, &files(&disk)[copy]);
        assert_eq!(start(&disk, &[9]), (votes.clone(), false), "{copy}");
        votes.push(9);
    }
}

#[test]
fn a_validator_that_has_lost_any_record_of_an_open_view_in_both_files_is_blank() {
    for (decided, is_blank) in [(VIEW - 1, true), (VIEW, false)] {
        for place in [PAGE, PAGE + RECORD, PAGE + 2 * RECORD - 1] {
            let disk = voted(&[1, 2]);
            files(&disk).iter().for_each(|name| disk.rot(name, place));
            assert_eq!(run(open(&disk).unwrap(), decided, &[]).unwrap().1, is_blank, "{place}");
        }
    }
}

#[test]
fn a_validator_whose_files_are_both_junk_zeros_or_empty_is_blank_and_knows_its_highest_round() {
    let damages: [fn(&mut Vec<u8>); 3] = [|it| it.fill(0x5a), |it| it.fill(0), Vec::clear];
    for damage in damages {
        let disk = voted(&[1, 2]);
        files(&disk).iter().for_each(|name| drop(edit(&disk, name, damage)));
        assert_eq!(start(&disk, &[]), (vec![], true));
        assert_eq!(open(&disk).unwrap().marks.highest(), round(0, VIEW));
    }
}

/// By its bytes alone, such a log has ended there, or was torn by a power cut.
#[test]
fn a_validator_whose_last_votes_are_zeroed_or_cut_off_in_every_readable_file_is_blank() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |it| it[PAGE + RECORD..].fill(0),
        |it| it[PAGE + RECORD + PAGE..].fill(0),
        |it| it.truncate(PAGE + RECORD),
        |it| it.fill(0x5a),
    ];
    for (first, second) in (0..3).flat_map(|first| (0..4).map(move |second| (first, second))) {
        let disk = voted(&[1, A_FINALIZE]);
        edit(&disk, &files(&disk)[0], damages[first]);
        edit(&disk, &files(&disk)[1], damages[second]);
        for _ in 0..2 {
            assert_eq!(start(&disk, &[]), (vec![1], true), "{first} {second}");
        }
    }
}

#[test]
fn an_older_log_does_not_pass_for_one_that_is_gone() {
    let disk = voted(&[1]);
    let older = files(&disk).map(|name| (edit(&disk, &name, |_| ()), name));
    start(&disk, &[2]);
    files(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    older.iter().for_each(|(bytes, name)| disk.create(name).unwrap().write(0, bytes).unwrap());
    assert_eq!(start(&disk, &[]), (vec![1], true));
}

#[test]
fn a_validator_whose_files_are_both_gone_is_blank_unless_the_tip_is_past_its_votes() {
    for (decided, is_blank) in [(VIEW - 1, true), (VIEW, false)] {
        let disk = voted(&[1, 2]);
        files(&disk).iter().for_each(|name| disk.remove(name).unwrap());
        for _ in 0..2 {
            assert_eq!(run(open(&disk).unwrap(), decided, &[]).unwrap(), (vec![], is_blank));
        }
    }
}

#[test]
fn a_write_that_went_to_the_wrong_place_costs_no_vote_in_one_file_and_is_noticed_in_both() {
    for (copies, found) in [(0..1, vec![1, 2]), (1..2, vec![1, 2]), (0..2, vec![1])] {
        let disk = voted(&[1, 2]);
        for name in &files(&disk)[copies.clone()] {
            edit(&disk, name, |bytes| bytes.copy_within(2 * PAGE..3 * PAGE, 4 * PAGE));
        }
        assert_eq!(start(&disk, &[]), (found, copies.len() == 2));
    }
}

#[test]
fn a_file_that_is_empty_or_old_does_not_make_up_for_one_that_has_lost_synced_bytes() {
    for (broken, other) in [(0, 1), (1, 0)] {
        for length in [0, PAGE + RECORD] {
            let disk = voted(&[1, 2, 3]);
            edit(&disk, &files(&disk)[other], |bytes| bytes.truncate(length));
            disk.rot(&files(&disk)[broken], PAGE + 2 * RECORD);
            assert_eq!(start(&disk, &[]), (vec![1, 2], true));
        }
    }
}

#[test]
fn votes_that_were_given_up_are_taken_back_when_their_files_recover() {
    let disk = voted(&[1, 2]);
    let recover = fail(&disk);
    for _ in 0..2 {
        assert_eq!(start(&disk, &[A_CERTIFICATE]), (vec![], true));
    }
    recover();
    assert_eq!(start(&disk, &[]), (vec![1, 2], false));
}

#[test]
fn files_that_recover_do_not_replace_a_vote_that_was_signed_meanwhile() {
    let disk = voted(&[1, 2]);
    let recover = fail(&disk);
    start(&disk, &[3]);
    recover();
    assert_eq!(start(&disk, &[]), (vec![3], true));
}

#[test]
fn a_disk_that_has_lost_other_votes_too_stays_blank_when_its_files_recover() {
    let disk = voted(&[1, 2]);
    drop(fail(&disk));
    start(&disk, &[3]);
    let recover = fail(&disk);
    start(&disk, &[]);
    recover();
    assert_eq!(start(&disk, &[]), (vec![3], true));
}

#[test]
fn a_loss_below_the_tip_is_forgotten_only_once_that_tip_is_synced() {
    let disk = voted(&[1, 2]);
    drop(fail(&disk));
    assert!(
        open(&disk).unwrap().settle(Some(round(0, VIEW)), pending::<()>()).now_or_never().is_none()
    );
    assert_eq!(start(&disk, &[]), (vec![], true));
    run(open(&disk).unwrap(), VIEW, &[]).unwrap();
    assert_eq!(start(&disk, &[]), (vec![], false));
}

/// A repeated `nullify` leaves only a mark, so the votes are taken back. The fence then stands in for it.
#[test]
fn a_nullify_that_has_only_a_mark_is_followed_by_no_other_vote_in_its_view() {
    use kestrel_safety::{Claim, Fence, Permission};

    let (disk, round) = (voted(&[1]), |view| round(0, view));
    let recover = fail(&disk);
    assert_eq!(start(&disk, &[]), (vec![], true));
    open(&disk).unwrap().marks.raise(round(VIEW)).unwrap();
    recover();
    assert_eq!(start(&disk, &[]), (vec![1], false));

    // To enter the view took a certificate of the one before. One honest signer of that is enough.
    let (voters, on_disk) = ([0, 1, 2, 3], open(&disk).unwrap().marks.highest());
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
    let kinds = votes.map(|it| it.encode()[0]);
    assert_eq!(kinds, [0, 3, 5]);
    assert!(!kinds.iter().any(|kind| pages::CERTIFICATES.contains(kind)));
}
