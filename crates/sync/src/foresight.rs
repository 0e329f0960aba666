//! Which ranges of the next block's witness to ask for by name, going by the last blocks. No I/O.
//!
//! By name a range comes sooner and costs no look at the store. But it comes from the root, which
//! can be twice the bytes of its holes. So only ranges that are mostly missing are asked for, and
//! no more of them than the link has lately carried in good time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lookup::Expected;
use crate::wire::{Range, Tag};

const MOSTLY_HELD: f64 = 0.9;
/// Smaller blocks are not worth a request for each range.
const LEAST_KEYS: usize = 512;
/// What is expected of the first block.
const USUAL_KEYS: usize = 6000;
/// About as long as the link would stand idle while holes are found, asked for and read.
const LINK_TIME: Duration = Duration::from_millis(120);
const LINK_TIME_A_KEY: Duration = Duration::from_micros(5);
/// The first blocks meet cold connections, and a blank store would save little by key.
const LEAST_SAMPLES: usize = 3;
/// The best of so many blocks counts, since a slow peer or a busy core only ever adds time.
const REMEMBERED: usize = 6;

pub(crate) struct Foresight {
    /// The share of each range that the store holds. Empty if it holds nothing.
    pub held: Vec<f64>,
    /// Of the last block.
    keys: usize,
    /// Oldest first.
    asked: VecDeque<Asked>,
}

struct Asked {
    tag: Tag,
    ranges: Vec<Range>,
    /// About how many lay in those ranges, once the block has come.
    keys: Option<usize>,
    /// The longest that one of the replies spent on the way, beyond its round trip.
    travelled: Option<Duration>,
}

impl Default for Foresight {
    fn default() -> Self {
        Self { held: Vec::new(), keys: USUAL_KEYS, asked: VecDeque::new() }
    }
}

impl Foresight {
    pub fn expect(&mut self, tag: Tag) -> Option<Expected> {
        if self.keys < LEAST_KEYS || self.find(tag).is_some() {
            return None;
        }
        let is_held =
            |range: &Range| self.held.get(usize::from(range.index())) >= Some(&MOSTLY_HELD);
        let ranges: Vec<_> =
            Range::all().filter(|it| !is_held(it)).take(self.affordable()).collect();
        if ranges.is_empty() {
            return None;
        }
        if self.asked.len() == REMEMBERED {
            self.asked.pop_front();
        }
        self.asked.push_back(Asked { tag, ranges: ranges.clone(), keys: None, travelled: None });
        Some(Expected { tag, keys: (self.keys * ranges.len()) >> Range::DEPTH, ranges })
    }

    /// The block is here, and has so many keys. Returns the ranges that were asked for, once.
    pub fn claim(&mut self, tag: Tag, keys: usize) -> Vec<Range> {
        self.keys = keys;
        let Some(asked) = self.find(tag).filter(|it| it.keys.is_none()) else { return Vec::new() };
        asked.keys = Some((keys * asked.ranges.len()) >> Range::DEPTH);
        asked.ranges.clone()
    }

    pub fn on_reply(&mut self, tag: Tag, travelled: Duration) {
        if let Some(asked) = self.find(tag) {
            asked.travelled = asked.travelled.max(Some(travelled));
        }
    }

    /// In ranges. At least one, which goes on measuring the link.
    fn affordable(&self) -> usize {
        let time = LINK_TIME + LINK_TIME_A_KEY * self.keys as u32;
        let keys = |it: &Asked| Some(it.keys? as f64 * time.div_duration_f64(it.travelled?));
        let samples = self.asked.iter().filter_map(keys);
        if samples.clone().count() < LEAST_SAMPLES {
            return usize::MAX;
        }
        let best = samples.fold(0.0, f64::max);
        ((best / (self.keys >> Range::DEPTH) as f64) as usize).max(1)
    }

    fn find(&mut self, tag: Tag) -> Option<&mut Asked> {
        self.asked.iter_mut().find(|asked| asked.tag == tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many ranges are asked for in each block, if one takes the link so many milliseconds.
    fn ranges(millis: &[u64]) -> Vec<usize> {
        let mut foresight = Foresight::default();
        let block = |(index, &millis): (u8, &u64)| {
            let tag = Tag([index; 32]);
            foresight.expect(tag);
            let ranges = foresight.claim(tag, 6400).len();
            foresight.on_reply(tag, Duration::from_millis(millis * ranges as u64));
            ranges
        };
        (0..).zip(millis).map(block).collect()
    }

    #[test]
    fn a_slow_link_gets_fewer_ranges_until_it_is_fast_again() {
        let got = ranges(&[35, 35, 35, 35, 5, 5]);
        assert_eq!(got, [16, 16, 16, 4, 4, 16]);
    }

    #[test]
    fn a_few_slow_blocks_change_nothing() {
        assert_eq!(ranges(&[5, 90, 90, 90, 5]), [16; 5]);
    }
}
