//! Reads the archives back for the gates, by the rule by which a node deletes its own blocks.

use std::sync::Arc;

use kestrel_gates::{ReadBack, copies::Set};
use tokio::time::{Instant, sleep};

use crate::{
    archive::HEIGHTS, archiving::read_back, offsite::pack, params::ARCHIVE_ROUND, shared::Shared,
};

pub(crate) async fn read_back_for_the_gates(shared: Arc<Shared>) {
    loop {
        sleep(ARCHIVE_ROUND).await;
        let Some(since) = shared.copies.wipe_since() else { continue };
        let earlier = shared.offsite.read_back.lock().clone().and_then(|it| it.since(since));
        let mut safe = earlier.unwrap_or(ReadBack::new(Instant::now(), Set::new()));
        let end = shared.height() - shared.height() % pack::HEIGHTS;
        let held = shared.archive.blocks.inventory().held(1..=end.saturating_sub(1));
        for range in safe.leaves_to_keep(Set::from_iter(held)) {
            for first in range.clone().step_by(HEIGHTS as usize) {
                let heights = first..=*range.end().min(&(first + HEIGHTS - 1));
                if shared.copies.wipe_since().is_some()
                    && let Some(read) = read_back(&shared, heights).await
                {
                    safe.add(read);
                    *shared.offsite.read_back.lock() = Some(safe.clone());
                }
            }
        }
    }
}
