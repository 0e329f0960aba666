use std::{fs, time::Instant};

use commonware_cryptography::sha256::Digest;
use commonware_runtime::{
    Runner as _,
    buffer::paged::{CacheRef, page_size},
    tokio::{Config, Runner},
};
use commonware_storage::{
    archive::{Archive as _, Identifier, prunable},
    translator::TwoCap,
};
use commonware_utils::{NZU64, NZUsize};

use super::*;
use crate::params::BUFFER;

#[test]
fn a_clock_that_was_ahead_for_one_reading_by_the_engine_has_been_set_back() {
    let folder = tempfile::tempdir().unwrap();
    Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
        let ahead = Arc::new(Mutex::new(Duration::ZERO));
        let by = ahead.clone();
        let clock = Arc::new(WallClock::new(move || SystemTime::now() + *by.lock()));
        let engine = Sparing::new(context, folder.path(), clock.clone()).child("engine");
        let mut set_back = Box::pin(clock.set_back());
        assert!(futures::poll!(&mut set_back).is_pending());

        *ahead.lock() = Duration::from_secs(48);
        governor::clock::Clock::now(&engine);
        *ahead.lock() = Duration::ZERO;
        let noticed = tokio::time::timeout(Duration::from_secs(30), set_back).await;
        assert!(noticed.is_ok(), "the engine waits for a time that is 48 s away");
    });
}

#[test]
fn a_closed_file_is_read_and_written_as_before_and_a_removed_one_is_not_made_again() {
    let folder = tempfile::tempdir().unwrap();
    Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
        let (disk, mut files) = (
            Sparing::new(context, folder.path(), Arc::new(WallClock::new(SystemTime::now))),
            Vec::new(),
        );
        for number in 0..2 * OPEN_FILES {
            let (file, _) = disk.open("some", &number.to_be_bytes()).await.unwrap();
            file.write_at(0, vec![number as u8], WriteOptions::default()).await.unwrap();
            if number > 0 {
                file.sync().await.unwrap();
            }
            files.push(file);
        }
        let is_open = |file: &File| disk.files.table.lock().open.contains_key(&file.number);
        assert_eq!(files.iter().filter(|file| is_open(file)).count(), OPEN_FILES);
        assert!(is_open(&files[0]), "it has not been synced");

        disk.remove("some", Some(&2usize.to_be_bytes())).await.unwrap();
        assert!(files[2].read_at(0, 1, ReadOptions::default()).await.is_err());
        assert_eq!(disk.scan("some").await.unwrap().len(), files.len() - 1);
        files[1].write_at(1, vec![9], WriteOptions::SYNC).await.unwrap();
        let read = files[1].read_at(0, 2, ReadOptions::default()).await.unwrap();
        assert_eq!(read.coalesce().as_ref(), [1, 9]);
    });
}

#[test]
fn no_damage_to_a_store_that_is_open_reaches_the_engine() {
    damage_an_open_store(Instant::now());
}

/// A third restart within a minute arms the alarm only for later.
#[test]
#[should_panic(expected = "the engine panics")]
fn nor_does_damage_after_three_restarts_within_a_minute() {
    damage_an_open_store(Instant::now() + std::time::Duration::from_secs(3600));
}

/// Uses the engine's own archive, so it also fails if a new release reads its files in another way.
fn damage_an_open_store(alarm_from: Instant) {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |_| {},
        |bytes| bytes[naming::PAGE + 1] ^= 1,
        |bytes| bytes.fill(0x5a),
        |bytes| bytes.truncate(naming::PAGE + 1),
    ];
    let parts = ["key", "value"];
    let cases = (0..damages.len()).flat_map(|damage| parts.map(|part| (damage, part)));
    for ((damage, part), is_closed) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let folder = tempfile::tempdir().unwrap();
        Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
            let disk =
                Sparing::new(context, folder.path(), Arc::new(WallClock::new(SystemTime::now)));
            disk.alarm().arm(alarm_from);
            let config = prunable::Config {
                translator: TwoCap,
                metadata_partition: "some-metadata".into(),
                key_partition: "some-key".into(),
                key_page_cache: CacheRef::new(page_size(4096), NZUsize!(1)),
                value_partition: "some-value".into(),
                items_per_section: NZU64!(16),
                compression: None,
                codec_config: ((..).into(), ()),
                replay_buffer: BUFFER,
                key_write_buffer: BUFFER,
                value_write_buffer: BUFFER,
            };
            let mut archive =
                prunable::Archive::<_, _, Digest, Vec<u8>>::init(disk.child("store"), config)
                    .await
                    .unwrap();
            // Some entries are larger than the buffer, and some stay in it.
            let entry = |index: u64| vec![index as u8; index as usize % 4 * BUFFER.get() / 2];
            for index in 0..40 {
                let key = Digest::from([index as u8; 32]);
                archive = archive.put(index, key, &entry(index)).await.unwrap();
                if index == 20 {
                    archive = archive.sync().await.unwrap();
                }
            }
            let path = naming::path(folder.path(), &format!("some-{part}"), &[0; 8]);
            let mut bytes = fs::read(&path).unwrap();
            damages[damage](&mut bytes);
            fs::write(path, bytes).unwrap();
            if is_closed {
                disk.files.table.lock().open.retain(|_, it| !it.is_synced);
            }

            let read_all = async {
                for index in 0..40 {
                    let found = archive.get(Identifier::Index(index)).await;
                    assert!(found.expect("the engine panics") == Some(entry(index)));
                }
            };
            let is_raised = tokio::select! {
                () = read_all => false,
                _ = disk.alarm().raised() => true,
            };
            assert_eq!(is_raised, damage > 0 && part == "value", "{damage} {part} {is_closed}");
        });
    }
}

#[test]
fn an_old_file_that_has_vanished_can_still_be_removed() {
    let folder = tempfile::tempdir().unwrap();
    Runner::new(Config::new().with_storage_directory(folder.path())).start(async |context| {
        let disk = Sparing::new(context, folder.path(), Arc::new(WallClock::new(SystemTime::now)));
        let _file = disk.open("votes-0", &[7]).await.unwrap();
        fs::remove_file(naming::path(folder.path(), "votes-0", &[7])).unwrap();
        disk.remove("votes-0", Some(&[7])).await.expect("the node ends");
    });
}
