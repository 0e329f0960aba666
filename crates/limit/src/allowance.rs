//! A [`FairShare`] for work whose size is known beforehand, and may be seconds of the rate. Told the time.

use std::time::{Duration, Instant};

use crate::{FairShare, Quota};

/// A rate that refuses whoever has had most of it.
///
/// One greedy caller gets as far ahead as the burst and one piece. Above that there is room for
/// another caller's largest piece, and above that for small ones, which large ones never take.
pub struct Allowance<K> {
    unit: Duration,
    quota: Quota,
    share: FairShare<K>,
}

impl<K: Ord + Copy> Allowance<K> {
    /// So many `units` a second, of which a `burst` may come at once, in pieces of up to about `largest`.
    pub fn per_second(units: u32, burst: Duration, largest: usize) -> Self {
        let unit = Duration::from_secs(1) / units.max(1);
        let quota = Quota { burst, ceiling: 2 * (burst + unit * largest as u32) };
        Self { unit, quota, share: FairShare::new(quota) }
    }

    /// Charges the caller for all of a piece of work, if it may begin that, and says whether it did.
    pub fn take(&mut self, now: Instant, key: K, units: usize) -> bool {
        let (cost, total) = (self.unit * units as u32, self.share.total(now));
        let Quota { burst, ceiling } = self.quota;
        let fits = total <= burst || total + cost + cost.min(burst) <= ceiling;
        let is_taken = fits && self.share.admits(now, key, Duration::ZERO);
        if is_taken {
            self.share.charge(now, key, cost, 1);
        }
        is_taken
    }

    /// Gives back what was taken and not needed.
    pub fn refund(&mut self, now: Instant, key: K, units: usize) {
        self.share.refund(now, key, self.unit * units as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGEST: usize = 2500;

    /// For 100 s, so many `greedy` callers ask for `piece` all the time, and one more asks for `wanted` once
    /// in so many `seconds`. Returns what the greedy got, and how often the other was refused.
    fn contend(greedy: u8, piece: usize, wanted: usize, seconds: u32) -> (usize, usize) {
        let mut allowance = Allowance::per_second(1000, Duration::from_millis(500), LARGEST);
        let (start, mut taken, mut refused) = (Instant::now(), 0, 0);
        for step in 0..10_000 {
            let now = start + Duration::from_millis(10) * step;
            taken += piece * (0..greedy).filter(|key| allowance.take(now, *key, piece)).count();
            let is_due = step % (100 * seconds) == 0;
            refused += usize::from(is_due && !allowance.take(now, greedy, wanted));
        }
        (taken, refused)
    }

    #[test]
    fn greedy_callers_get_the_rate_and_keep_no_modest_one_out() {
        for (greedy, piece) in [(1, 20), (1, LARGEST), (2, LARGEST), (16, 20), (16, LARGEST)] {
            let (taken, refused) = contend(greedy, piece, 2, 1);
            assert!((95_000..=106_000).contains(&taken), "{greedy} took {taken}");
            assert_eq!(refused, 0, "beside {greedy} with pieces of {piece}");
        }
    }

    #[test]
    fn a_greedy_caller_leaves_room_for_the_largest_piece_of_another() {
        for piece in [20, LARGEST] {
            assert_eq!(contend(1, piece, LARGEST, 7).1, 0, "beside pieces of {piece}");
        }
    }
}
