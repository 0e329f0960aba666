//! How much of a long list goes in one request to one node. A request has a fixed time, so on a slow link
//! it must be smaller.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::Instant;

use crate::{
    Error, ErrorCode, Headers, MAX_ADDRESSES, MAX_BATCH,
    params::{SHRINK, SMALL_PORTION},
};

/// One for each kind of list.
pub(crate) struct Portions {
    pub addresses: Portion,
    pub transfers: Portion,
    pub headers: Portion,
}

impl Default for Portions {
    fn default() -> Self {
        let [addresses, transfers, headers] = [MAX_ADDRESSES, MAX_BATCH, Headers::PAGE as usize]
            .map(|most| Portion { size: most.into(), most });
        Self { addresses, transfers, headers }
    }
}

impl Portions {
    /// Their sum. It does not fall as those shrink that are small already.
    pub fn bulk(&self) -> usize {
        let all = [&self.addresses, &self.transfers, &self.headers];
        all.iter().map(|it| it.size().max(SMALL_PORTION)).sum()
    }
}

pub(crate) struct Portion {
    size: AtomicUsize,
    most: usize,
}

impl Portion {
    pub fn size(&self) -> usize {
        self.size.load(Relaxed)
    }

    /// The first of `all`, as many as one request should have.
    pub fn of<'a, T>(&self, all: &'a [T]) -> &'a [T] {
        &all[..all.len().min(self.size())]
    }

    /// Makes a request with `count` items that may take `timeout`, and learns from how it ends.
    pub async fn measure<T>(
        &self,
        count: usize,
        timeout: Duration,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let (result, took) = (request.await, began.elapsed());
        let is_late =
            |error: &Error| took >= timeout / 2 || error.code() == Some(ErrorCode::Timeout);
        if result.is_ok() && took < timeout / 4 {
            self.size.fetch_max(self.most.min(2 * count), Relaxed);
        } else if count > 1 && result.as_ref().is_err_and(is_late) {
            self.size.fetch_min(count.div_ceil(SHRINK), Relaxed);
        }
        result
    }
}
