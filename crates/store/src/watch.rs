//! Working from a snapshot without the writer's lock, and learning afterwards what was committed meanwhile.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::log::frame::Frame;
use crate::tree::Snapshot;

type Frames = Mutex<Vec<Arc<Frame>>>;

pub(crate) struct Watch {
    pub snapshot: Snapshot,
    frames: Arc<Frames>,
}

impl Watch {
    /// Those that were committed after the snapshot, oldest first. If that was not the writer's own, the
    /// first may be lacking.
    pub fn frames(&self) -> Vec<Arc<Frame>> {
        let mut frames = self.frames.lock().clone();
        frames.retain(|frame| frame.header.sequence > *self.snapshot.sequence);
        frames
    }
}

#[derive(Default)]
pub(crate) struct Watches(Mutex<Vec<Weak<Frames>>>);

impl Watches {
    pub fn begin(&self, snapshot: impl FnOnce() -> Snapshot) -> Watch {
        let frames = Arc::default();
        let mut watches = self.0.lock();
        watches.retain(|watch| watch.strong_count() > 0);
        watches.push(Arc::downgrade(&frames));
        drop(watches);
        Watch { snapshot: snapshot(), frames }
    }

    pub fn tell(&self, frame: Arc<Frame>) {
        let watches = self.0.lock();
        watches
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|frames| frames.lock().push(frame.clone()));
    }
}
