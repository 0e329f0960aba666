//! Parity for groups of datagrams, from which a receiver rebuilds those that were lost. No I/O.
//!
//! The datagrams themselves are unchanged, and are known by their last bytes, which QUIC's encryption makes
//! random. Each is coded as two shards, so that a shard and the list of its group fit into any packet.
//!
//! A datagram of parity is a zero, the receiver's secret (4), the shard's index (1), how many shards of
//! parity there are (1), how many datagrams (1), their names (4 each), and the shard.

use std::collections::VecDeque;

use commonware_cryptography::reed_solomon::{Decoder, Encoder};

/// No datagram of QUIC begins so.
const PARITY: u8 = 0;
const LARGEST_GROUP: usize = 64;
const LONGEST: usize = 1500;
/// About 10 ms of a gigabit link.
const REMEMBERED: usize = 1024;

type Name = [u8; 4];

/// Datagrams that have been sent to one receiver.
#[derive(Debug, Default)]
pub(crate) struct Group(Vec<Vec<u8>>);

impl Group {
    /// Takes one with a short header. Returns whether the group is full.
    pub fn add(&mut self, datagram: &[u8]) -> bool {
        self.0.push(datagram.into());
        self.0.len() == LARGEST_GROUP
    }

    /// Enough for about 99 groups of 100, on a path with so much `loss`.
    pub fn parity(self, loss: f64) -> Option<Vec<Vec<u8>>> {
        let (Self(datagrams), expected) = (&self, loss * self.0.len() as f64);
        let count = 2 * (expected + 2.5 * expected.sqrt()).ceil() as usize;
        let size = (datagrams.iter().map(Vec::len).max()? + 2).next_multiple_of(4) / 2;
        let mut encoder = Encoder::new(2 * datagrams.len(), count, size).ok()?;
        let mut list = vec![count as u8, datagrams.len() as u8];
        for datagram in datagrams {
            list.extend(datagram.last_chunk::<4>()?);
            for shard in padded(datagram, size).chunks(size) {
                encoder.add_original_shard(shard).ok()?;
            }
        }
        let (secret, shards) = (datagrams[0].get(1..5)?, encoder.encode().ok()?);
        let datagram = |(index, shard)| [&[PARITY], secret, &[index], &list, shard].concat();
        Some((0..).zip(shards.recovery_iter()).map(datagram).collect())
    }
}

/// Its length and its bytes, as two shards of this `size`.
fn padded(datagram: &[u8], size: usize) -> Vec<u8> {
    let mut bytes = [&(datagram.len() as u16).to_be_bytes(), datagram].concat();
    bytes.resize(2 * size, 0);
    bytes
}

pub(crate) fn is_parity(datagram: &[u8]) -> bool {
    datagram.first() == Some(&PARITY)
}

struct Parity<'a> {
    index: usize,
    count: usize,
    names: &'a [Name],
    shard: &'a [u8],
}

impl<'a> Parity<'a> {
    fn read(datagram: &'a [u8]) -> Option<Self> {
        let &[PARITY, _, _, _, _, index, count, members, ref rest @ ..] = datagram else {
            return None;
        };
        let (names, shard) = rest.split_at_checked(size_of::<Name>() * usize::from(members))?;
        Some(Self { index: index.into(), count: count.into(), names: names.as_chunks().0, shard })
    }
}

/// The latest datagrams that a socket has received, newest first.
#[derive(Debug, Default)]
pub(crate) struct Received(VecDeque<(Name, Vec<u8>)>);

impl Received {
    pub fn add(&mut self, datagram: &[u8]) {
        if let Some(name) = datagram.last_chunk().filter(|_| datagram.len() <= LONGEST) {
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front((*name, datagram.into()));
        }
    }

    /// The lost datagrams of a group, if the newest is the last of its parity that they need. False parity
    /// gives junk, which QUIC drops like any other.
    pub fn rebuild(&self) -> Option<Vec<Vec<u8>>> {
        let Parity { count, names, shard, .. } = Parity::read(&self.0.front()?.1)?;
        let find = |name: &Name| {
            self.0.iter().find(|it| it.0 == *name && !is_parity(&it.1)).map(|it| &it.1)
        };
        let members = Vec::from_iter(names.iter().map(find));
        let lost = Vec::from_iter((0..members.len()).filter(|at| members[*at].is_none()));
        lost.first()?;
        let parity = self.0.iter().filter_map(|it| Parity::read(&it.1));
        let parity = Vec::from_iter(parity.filter(|it| it.names == names));
        (parity.len() == 2 * lost.len()).then_some(())?;

        let mut decoder = Decoder::new(2 * members.len(), count, shard.len()).ok()?;
        for (at, member) in members.iter().enumerate() {
            let bytes = member.map(|it| padded(it, shard.len())).unwrap_or_default();
            for (half, shard) in bytes.chunks(shard.len()).enumerate() {
                decoder.add_original_shard(2 * at + half, shard).ok()?;
            }
        }
        for Parity { index, shard, .. } in parity {
            decoder.add_recovery_shard(index, shard).ok()?;
        }
        let shards = decoder.decode().ok()??;
        let datagram = |at: usize| {
            let bytes = [shards.original(2 * at)?, shards.original(2 * at + 1)?].concat();
            let (length, rest) = bytes.split_first_chunk()?;
            Some(rest.get(..u16::from_be_bytes(*length).into())?.to_vec())
        };
        lost.into_iter().map(datagram).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn nearly_all_groups_arrive_whole_and_nothing_else_arrives() {
        let (mut rng, mut received) = (StdRng::seed_from_u64(1), Received::default());
        let (mut short, mut rebuilt) = (0, 0);
        for count in [1, 2, 20, LARGEST_GROUP].repeat(50) {
            let (mut group, mut sent, mut arrived) = (Group::default(), Vec::new(), Vec::new());
            for _ in 0..count {
                let bytes = (0..rng.random_range(30..1452)).map(|_| rng.random::<u8>());
                sent.push(Vec::from_iter([0x40].into_iter().chain(bytes)));
                group.add(sent.last().unwrap());
            }
            for datagram in sent.iter().chain(&group.parity(0.03).unwrap()) {
                if !rng.random_bool(0.03) {
                    received.add(datagram);
                    let lost = received.rebuild().unwrap_or_default();
                    rebuilt += lost.len();
                    arrived.extend(lost);
                    arrived.extend((!is_parity(datagram)).then(|| datagram.clone()));
                }
            }
            assert!(arrived.len() <= count && arrived.iter().all(|it| sent.contains(it)));
            short += usize::from(arrived.len() < count);
        }
        assert!(short <= 4 && rebuilt > 100, "{short} {rebuilt}");
    }
}
