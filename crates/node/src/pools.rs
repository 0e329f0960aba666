//! The node's threads for work that gives way to votes. All else runs on the caller's runtime.

use std::{io, num::NonZero, thread};

use kestrel_work::{Background, Pool, Urgency};

pub struct Pools {
    /// The API and its queries.
    pub answering: Pool,
    /// Writing the state after final blocks.
    pub storing: Pool,
    /// Passing transfers between mempools.
    pub forwarding: Pool,
    /// Indexing the transfers of final blocks, and looking after the store.
    pub upkeep: Pool,
    /// What the fill, the store's upkeep and the fetching of old blocks give way to.
    pub background: Background,
    /// Searching blocks for streams of payments.
    pub searching: Pool,
}

impl Pools {
    /// They are built off the caller's runtime, where a lack of threads would be a panic.
    pub fn start() -> io::Result<Self> {
        let building = thread::Builder::new().spawn(Self::build)?;
        building.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn build() -> io::Result<Self> {
        let one = NonZero::<usize>::MIN;
        let cores = thread::available_parallelism().unwrap_or(one);
        Ok(Self {
            answering: Pool::start("answering", Urgency::Answer, cores)?,
            storing: Pool::start("storing", Urgency::Soon, one)?,
            forwarding: Pool::start("forwarding", Urgency::Soon, one)?,
            upkeep: Pool::start("upkeep", Urgency::Background, one)?,
            background: Background::default(),
            searching: Pool::start("searching", Urgency::Background, one)?,
        })
    }
}
