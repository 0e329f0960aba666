//! Finds the paths that drop large packets without a word. Told the time.
//!
//! On such a path every connection answers its first ping, and falls silent at its first long message.
//! A peer that dies or is cut off does that to the connections that it had, but not to the next one.

use std::{collections::HashMap, net::IpAddr};

use tokio::time::Instant;

use crate::params::{NARROW_FOR, SILENT_AGAIN};

#[derive(Debug, Default)]
pub(crate) struct NarrowPaths {
    /// When a connection to each address lately first fell silent.
    silent: HashMap<IpAddr, Instant>,
    found: HashMap<IpAddr, Instant>,
}

impl NarrowPaths {
    pub(crate) fn contains(&self, ip: IpAddr, now: Instant) -> bool {
        self.found.get(&ip).is_some_and(|at| now < *at + NARROW_FOR)
    }

    /// A connection that had worked has fallen silent. Returns whether that shows a new narrow path.
    pub(crate) fn on_silence(&mut self, ip: IpAddr, dialled: Instant, now: Instant) -> bool {
        self.silent.retain(|_, at| now < *at + SILENT_AGAIN);
        self.found.retain(|_, at| now < *at + NARROW_FOR);
        let is_again = *self.silent.entry(ip).or_insert(now) <= dialled;
        is_again && !ip.is_loopback() && self.found.insert(ip, now).is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_path_is_narrow_once_the_replacement_of_a_silent_connection_falls_silent_too() {
        let (mut paths, start) = (NarrowPaths::default(), Instant::now());
        let (ip, at) = ([192, 0, 2, 1].into(), |seconds| start + Duration::from_secs(seconds));
        let found = [(0, 50), (1, 55), (60, 200), (200, 203), (201, 206)]
            .map(|(dialled, now)| paths.on_silence(ip, at(dialled), at(now)));
        assert_eq!(found, [false, false, false, true, false]);
        assert!(paths.contains(ip, at(300)) && !paths.contains(ip, at(206) + NARROW_FOR));
    }
}
