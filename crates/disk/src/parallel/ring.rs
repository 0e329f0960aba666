//! Reads through io_uring. The caller works on the first while the disk works on the next.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::{Read, Visit};
use crate::aligned::Aligned;

/// Reads that are under way or waiting for their turn. Four rings must not overfill a device's
/// queue, which often has 256 places: the kernel would spend more CPU on that than on the reads.
const DEPTH: usize = 60;
/// Reads are started so many at a time, to share a system call.
const BATCH: usize = 20;
/// A larger buffer is not kept for the next caller.
const KEPT_BYTES: usize = 64 << 10;
/// A ring that fails never frees its buffers, so after so many no more are made.
const MAX_FAILURES: usize = 16;

pub(super) static RINGS: Rings = Rings::new();

/// Rings that nobody is using.
pub(super) struct Rings {
    idle: Mutex<Vec<Ring>>,
    failures: AtomicUsize,
}

impl Rings {
    const fn new() -> Self {
        Self { idle: Mutex::new(Vec::new()), failures: AtomicUsize::new(0) }
    }

    /// Makes as many of the `reads` as it can, and leaves the rest.
    pub fn read(&self, reads: &mut &[Read<'_>], visit: Visit<'_>) {
        let Some(ring) = self.take(new_ring) else { return };
        let all = *reads;
        let done = ring.read(all, &mut |bytes| {
            *reads = &reads[1..];
            visit(bytes);
        });
        match done {
            Ok(ring) => self.give_back(ring),
            Err(error) => self.count_failures(1, &error),
        }
    }

    fn take(&self, make: impl FnOnce() -> io::Result<IoUring>) -> Option<Ring> {
        if let Some(ring) = self.idle.lock().pop() {
            return Some(ring);
        }
        if self.failures.load(Relaxed) >= MAX_FAILURES {
            return None;
        }
        let ring = make().inspect_err(|error| {
            if !is_shortage(error) {
                self.count_failures(MAX_FAILURES, error);
            }
        });
        Some(Ring { ring: ring.ok()?, buffers: vec![Default::default(); DEPTH], under_way: 0 })
    }

    fn count_failures(&self, count: usize, error: &io::Error) {
        if self.failures.fetch_add(count, Relaxed) + count >= MAX_FAILURES {
            tracing::info!(%error, "io_uring is not available, so the state is read on threads");
        }
    }

    fn give_back(&self, mut ring: Ring) {
        ring.buffers
            .iter_mut()
            .map(|it| &mut it.0)
            .filter(|it| it.len() > KEPT_BYTES)
            .for_each(|it| *it = Vec::new());
        self.idle.lock().push(ring);
    }
}

fn new_ring() -> io::Result<IoUring> {
    // Since Linux 5.19 a completion need not interrupt the thread that is hashing.
    let ring = IoUring::builder().setup_coop_taskrun().build(DEPTH as u32);
    ring.or_else(|_| IoUring::new(DEPTH as u32))
}

/// Whether descriptors or memory have run out, which passes.
fn is_shortage(error: &io::Error) -> bool {
    let shortages = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN];
    Errno::from_io_error(error).is_some_and(|errno| shortages.contains(&errno))
}

struct Ring {
    ring: IoUring,
    /// The read with the number `n` has the buffer `n % DEPTH` from its start until it is visited.
    buffers: Vec<(Vec<u8>, Aligned)>,
    under_way: usize,
}

impl Ring {
    /// Every file must have a descriptor. The ring comes back only if nothing is under way.
    fn read(mut self, reads: &[Read<'_>], visit: Visit<'_>) -> io::Result<Self> {
        let (mut started, mut results) = (0, [None; DEPTH]);
        for (number, read) in reads.iter().enumerate() {
            let end = reads.len().min(number + DEPTH);
            if end - started >= BATCH.min(reads.len() - started).max(1) {
                (started..end).try_for_each(|number| self.start(number, &reads[number]))?;
                started = end;
                self.enter(0)?;
            }
            let result = loop {
                for done in self.ring.completion() {
                    results[done.user_data() as usize % DEPTH] = Some(done.result());
                    self.under_way -= 1;
                }
                match results[number % DEPTH].take() {
                    Some(result) => break result,
                    None => self.enter(self.under_way.min(BATCH))?,
                }
            };
            let (buffer, aligned) = &mut self.buffers[number % DEPTH];
            // A plain read tells a short one from the end of the file and from an error.
            match usize::try_from(result).is_ok_and(|bytes| aligned.is_covered_by(bytes)) {
                true => visit(Some(&buffer[aligned.wanted.clone()])),
                false => visit(read.now(buffer)),
            }
        }
        while self.under_way > 0 {
            self.enter(self.under_way)?;
            self.under_way -= self.ring.completion().count();
        }
        Ok(self)
    }

    #[expect(unsafe_code, reason = "the kernel writes to the buffer after this call has returned")]
    fn start(&mut self, number: usize, read: &Read<'_>) -> io::Result<()> {
        let file = read.file.descriptor().ok_or(io::ErrorKind::Unsupported)?;
        let (buffer, aligned) = &mut self.buffers[number % DEPTH];
        *aligned = Aligned::new(read.offset, read.length, read.file.alignment(), buffer);
        let (file, sectors) = (types::Fd(file.as_raw_fd()), &mut buffer[aligned.sectors.clone()]);
        let entry = opcode::Read::new(file, sectors.as_mut_ptr(), sectors.len() as u32);
        let entry = entry.offset(aligned.offset).build().user_data(number as u64);
        // SAFETY: The buffer has room for the read. `read` does not touch it again until this read
        // has completed, and `drop` never frees a buffer while any read is under way.
        unsafe { self.ring.submission().push(&entry) }.map_err(io::Error::other)?;
        self.under_way += 1;
        Ok(())
    }

    /// Submits what was started, and waits for up to so many reads.
    fn enter(&mut self, reads: usize) -> io::Result<()> {
        match self.ring.submit_and_wait(reads) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        if self.under_way > 0 {
            std::mem::forget(std::mem::take(&mut self.buffers));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_turns_rings_off_for_good_and_a_shortage_does_not() {
        for (errno, passes) in [(Errno::MFILE, true), (Errno::NOMEM, true), (Errno::PERM, false)] {
            let (rings, mut tries) = (Rings::new(), 0);
            for _ in 0..100 {
                rings.take(|| {
                    tries += 1;
                    Err(errno.into())
                });
            }
            assert_eq!(tries, if passes { 100 } else { 1 }, "{errno}");
        }
    }
}
