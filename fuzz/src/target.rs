//! What is asserted of every decoder: no panic, no overflow, bounded memory, and a round trip.

use peak_alloc::PeakAlloc;

#[global_allocator]
pub static MEMORY: PeakAlloc = PeakAlloc;

/// A byte of a fragment's shape is four nodes, and a hole's depth alone names a key and a position.
pub const BYTES_PER_BYTE: usize = 256;
const SLACK: usize = 64 << 10;

pub type Seeds = Vec<Vec<u8>>;
type Check = dyn Fn(&[u8]) -> bool + Send + Sync;

pub struct Target {
    pub name: &'static str,
    /// Real encodings.
    pub seeds: Seeds,
    check: Box<Check>,
    slack: usize,
    earned: fn(&[u8]) -> usize,
}

impl Target {
    /// `check` makes its own assertions, and says whether the bytes were accepted.
    pub fn new(
        name: &'static str,
        seeds: Seeds,
        check: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { name, seeds, check: Box::new(check), slack: SLACK, earned: |_| 0 }
    }

    /// For a format with one encoding of each value. `recode` decodes and encodes again.
    pub fn canonical(
        name: &'static str,
        seeds: Seeds,
        recode: fn(&[u8]) -> Option<Vec<u8>>,
    ) -> Self {
        Self::new(name, seeds, move |bytes| is_canonical(bytes, recode(bytes)))
    }

    /// For a format with several, such as text: what we write must read back as the same.
    pub fn stable(name: &'static str, seeds: Seeds, recode: fn(&[u8]) -> Option<Vec<u8>>) -> Self {
        Self::new(name, seeds, move |bytes| {
            recode(bytes).inspect(|ours| assert_eq!(recode(ours).as_ref(), Some(ours))).is_some()
        })
    }

    /// Allows so much memory whatever the input's length.
    pub fn with_slack(self, slack: usize) -> Self {
        Self { slack, ..self }
    }

    /// Also allows the memory that `earned` finds an input rightly asks for.
    pub fn with_earned(self, earned: fn(&[u8]) -> usize) -> Self {
        Self { earned, ..self }
    }

    pub fn accepts(&self, bytes: &[u8]) -> bool {
        (self.check)(bytes)
    }

    pub fn run(&self, bytes: &[u8]) {
        MEMORY.reset_peak_usage();
        let before = MEMORY.current_usage();
        self.accepts(bytes);
        let used = MEMORY.peak_usage().saturating_sub(before);
        let allowed = self.slack + BYTES_PER_BYTE * bytes.len() + (self.earned)(bytes);
        assert!(used <= allowed, "{} bytes took {used} bytes of memory", bytes.len());
    }
}

/// Whether `bytes` were accepted, in which case they must be what they were `recoded` to.
pub fn is_canonical(bytes: &[u8], recoded: Option<impl AsRef<[u8]>>) -> bool {
    recoded.inspect(|ours| assert_eq!(ours.as_ref(), bytes, "a second encoding")).is_some()
}
