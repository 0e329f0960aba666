//! An allowance of bytes, so that downloads cannot fill a disk between two looks at it.

use tokio::sync::watch;

/// How much some downloads may still write. At first there is no limit. Clones share it.
#[derive(Clone, Debug)]
pub struct Room(watch::Sender<Bytes>);

#[derive(Debug)]
struct Bytes {
    left: u64,
    spent: u64,
}

impl Default for Room {
    fn default() -> Self {
        Self(watch::Sender::new(Bytes { left: u64::MAX, spent: 0 }))
    }
}

impl Room {
    /// Allows so many `bytes` from now on, in place of what was left.
    pub fn allow(&self, bytes: u64) {
        self.0.send_modify(|it| it.left = bytes);
    }

    /// Counts `bytes` that are being written. They may be more than were left.
    pub fn spend(&self, bytes: u64) {
        self.0.send_modify(|it| {
            *it = Bytes { left: it.left.saturating_sub(bytes), spent: it.spent + bytes }
        });
    }

    /// The bytes that are allowed and not yet spent.
    pub fn left(&self) -> u64 {
        self.0.borrow().left
    }

    /// The bytes since the start.
    pub fn spent(&self) -> u64 {
        self.0.borrow().spent
    }

    /// Whether downloads must wait.
    pub fn is_used_up(&self) -> bool {
        self.0.borrow().left == 0
    }

    /// Waits until that is so.
    pub async fn used_up(&self) {
        drop(self.0.subscribe().wait_for(|it| it.left == 0).await);
    }

    /// Waits until it is not.
    pub async fn available(&self) {
        drop(self.0.subscribe().wait_for(|it| it.left > 0).await);
    }
}
