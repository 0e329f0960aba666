//! Many reads at once. A disk gives ten times as many a second if it has a hundred to choose from.
//!
//! They go through io_uring where the kernel allows that, and through threads where it does not.

#[cfg(target_os = "linux")]
mod ring;

use std::thread;

use crate::traits::File;

/// Fewer reads are made one after another.
const MIN_READS: usize = 3;
const THREADS: usize = 32;
/// What the threads read before any of it is handed on.
const READS_A_ROUND: usize = 2048;
const READS_A_THREAD: usize = 4;

/// Some bytes of a file.
#[derive(Clone, Copy)]
pub struct Read<'a> {
    /// Where they are.
    pub file: &'a dyn File,
    /// That of the first.
    pub offset: u64,
    /// How many they are.
    pub length: usize,
}

type Visit<'a> = &'a mut dyn FnMut(Option<&[u8]>);

impl Read<'_> {
    /// Reads them into `buffer`. `None` if they are missing for now.
    pub fn now<'b>(&self, buffer: &'b mut Vec<u8>) -> Option<&'b [u8]> {
        buffer.resize(self.length, 0);
        self.file.is_read(self.offset, buffer).then_some(buffer)
    }
}

/// Gives `visit` the bytes of each read in turn, or `None` if they are missing for now. The device
/// works on the next ones meanwhile.
pub fn read_many(mut reads: &[Read<'_>], visit: Visit<'_>) {
    if reads.len() < MIN_READS || reads.iter().any(|read| read.file.descriptor().is_none()) {
        let mut buffer = Vec::new();
        return reads.iter().for_each(|read| visit(read.now(&mut buffer)));
    }
    #[cfg(target_os = "linux")]
    ring::RINGS.read(&mut reads, visit);
    on_threads(reads, visit);
}

fn on_threads(reads: &[Read<'_>], visit: Visit<'_>) {
    for round in reads.chunks(READS_A_ROUND) {
        let mut found: Vec<_> = round.iter().map(cached).collect();
        let mut cold: Vec<_> = round.iter().zip(&mut found).filter(|it| it.1.is_none()).collect();
        let share = cold.len().div_ceil(THREADS).max(READS_A_THREAD);
        thread::scope(|scope| {
            for part in cold.chunks_mut(share) {
                // What a thread could not read, or no thread was had for, is tried again below.
                let _ = thread::Builder::new().spawn_scoped(scope, move || {
                    for (read, found) in part {
                        let mut buffer = Vec::new();
                        **found = read.now(&mut buffer).is_some().then_some(buffer);
                    }
                });
            }
        });
        for (read, found) in round.iter().zip(found) {
            match found {
                Some(bytes) => visit(Some(&bytes)),
                None => visit(read.now(&mut Vec::new())),
            }
        }
    }
}

/// The bytes, if reading them takes no waiting.
fn cached(read: &Read<'_>) -> Option<Vec<u8>> {
    #[cfg(target_os = "linux")]
    {
        use rustix::io::{ReadWriteFlags, preadv2};
        let mut buffer = vec![0; read.length];
        let parts = &mut [std::io::IoSliceMut::new(&mut buffer)];
        let got = preadv2(
            read.file.descriptor().filter(|_| read.file.alignment() == 1)?,
            parts,
            read.offset,
            ReadWriteFlags::NOWAIT,
        );
        (got == Ok(read.length)).then_some(buffer)
    }
    #[cfg(not(target_os = "linux"))]
    None
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::os::fd::BorrowedFd;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

    use super::*;
    use crate::{Disk, Folder};

    #[test]
    fn every_way_gives_each_read_in_turn_and_none_past_the_end() {
        // The folder for temporary files may be in memory, where reads are never parallel.
        let path = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let file = Folder::open(path.path()).unwrap().create("file").unwrap();
        let content: Vec<u8> = (0..1_000_000u32).map(|at| (at % 251) as u8).collect();
        file.write(0, &content).unwrap();
        file.sync().unwrap();
        let spans = (0..5000).map(|n| (n * 7919 % 1_001_000, 1 + n % 3000));
        let reads: Vec<_> = spans
            .clone()
            .map(|(offset, length)| Read { file: &*file, offset: offset as u64, length })
            .collect();
        let expected: Vec<_> = spans.map(|(at, length)| content.get(at..at + length)).collect();

        for (has_ring, is_direct) in [(true, false), (false, false), (true, true), (false, true)] {
            if is_direct {
                file.bypass_cache();
            }
            #[cfg(target_os = "linux")]
            if let Some(file) = file.descriptor() {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            let mut rest = &expected[..];
            let visit = &mut |got: Option<&[u8]>| assert_eq!(got, *rest.split_off_first().unwrap());
            let read = if has_ring { read_many } else { on_threads };
            read(&reads, visit);
            assert!(rest.is_empty());
        }
    }

    /// Has a descriptor for so many calls, after which a ring cannot start a read.
    struct Fickle(Arc<dyn File>, AtomicIsize);

    impl File for Fickle {
        fn size(&self) -> io::Result<u64> {
            self.0.size()
        }
        fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
            self.0.read(offset, buffer)
        }
        fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.0.write(offset, bytes)
        }
        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
        fn descriptor(&self) -> Option<BorrowedFd<'_>> {
            self.0.descriptor().filter(|_| self.1.fetch_sub(1, Relaxed) > 0)
        }
    }

    #[test]
    fn an_error_of_one_file_costs_only_its_own_read() {
        let path = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let folder = Folder::open(path.path()).unwrap();
        // A folder can be opened, but not read.
        let (file, broken) = (folder.create("file").unwrap(), folder.open(".").unwrap());
        let (content, mut got) = (Vec::from_iter(0..200), Vec::new());
        file.write(0, &content).unwrap();
        let read = |offset| Read { file: &*file, offset, length: 1 };
        let mut reads = Vec::from_iter((0..200).map(read));
        reads[5].file = &*broken;

        read_many(&reads, &mut |bytes| got.push(bytes.map(|bytes| bytes[0])));
        assert_eq!(got, Vec::from_iter(content.into_iter().map(|it| (it != 5).then_some(it))));
    }

    #[test]
    fn threads_make_the_reads_that_a_failed_ring_left() {
        let path = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let file = Fickle(Folder::open(path.path()).unwrap().create("file").unwrap(), 1600.into());
        let (content, mut got) = (Vec::from_iter((0..=249).cycle().take(1000)), Vec::new());
        file.write(0, &content).unwrap();
        let reads = Vec::from_iter((0..1000).map(|offset| Read { file: &file, offset, length: 1 }));
        read_many(&reads, &mut |bytes| got.push(bytes.unwrap()[0]));
        assert_eq!(got, content);
    }
}
