//! Finds the paths that pass a handshake and then do not deliver. Told the time.
//!
//! One may drop large packets without a word, or most of UDP. Every connection on it then begins well,
//! and fails at its first long message. A peer that dies or is cut off does that to the connections that
//! it had, but not to the next one.

use std::{collections::HashMap, net::IpAddr, time::Duration};

use tokio::time::Instant;

use crate::params::{FAILS_AGAIN, LONGEST_BAD};

#[derive(Debug)]
pub(crate) struct BadPaths {
    /// For how long a first finding holds. It doubles if the path is still bad when that is over.
    first_span: Duration,
    /// When a connection to each address lately first failed.
    failed: HashMap<IpAddr, Instant>,
    /// When each finding ends, and how long it is.
    found: HashMap<IpAddr, (Instant, Duration)>,
}

impl BadPaths {
    pub(crate) fn new(first_span: Duration) -> Self {
        Self { first_span, failed: HashMap::new(), found: HashMap::new() }
    }

    pub(crate) fn contains(&self, ip: IpAddr, now: Instant) -> bool {
        self.found.get(&ip).is_some_and(|(until, _)| now < *until)
    }

    /// A connection that had worked since `began` has failed. Returns whether that shows a new bad path.
    pub(crate) fn on_failure(&mut self, ip: IpAddr, began: Instant, now: Instant) -> bool {
        self.failed.retain(|_, at| now < *at + FAILS_AGAIN);
        self.found.retain(|_, (until, span)| now < *until + *span);
        let is_again = *self.failed.entry(ip).or_insert(now) <= began;
        let span = match self.found.get(&ip) {
            Some(&(until, span)) if now >= until => LONGEST_BAD.min(2 * span),
            None if is_again => self.first_span,
            _ => return false,
        };
        self.found.insert(ip, (now + span, span));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_bad_once_the_replacement_of_a_failed_connection_fails_too() {
        let (mut paths, start) = (BadPaths::new(Duration::from_secs(1000)), Instant::now());
        let (ip, at) = ([192, 0, 2, 1].into(), |seconds| start + Duration::from_secs(seconds));
        let found = [(0, 50), (1, 55), (60, 200), (200, 203), (201, 206)]
            .map(|(dialled, now)| paths.on_failure(ip, at(dialled), at(now)));
        assert_eq!(found, [false, false, false, true, false]);
        assert!(paths.contains(ip, at(300)) && !paths.contains(ip, at(1206)));

        assert!(paths.on_failure(ip, at(206), at(1210)), "it is still bad");
        assert!(paths.contains(ip, at(3200)) && !paths.contains(ip, at(3210)));
        assert!(!paths.on_failure(ip, at(3210), at(6000)), "it has long been good");
    }
}
