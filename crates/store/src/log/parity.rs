//! The parity of a frame's slices, from which a lost one is rebuilt.
//!
//! A frame of `count` slices is followed by `groups(count)` slices of parity. All of them are dealt
//! out to the groups in turn, and the slices of each group XOR to zero. So each group can lose one,
//! and the two neighbours that one sector can hit are in different groups.
//!
//! ```text
//!   slice   0   1   2   3   4   parity  parity
//!   group   a   b   a   b   a   b       a
//! ```

use bytes::{Buf, BufMut};

/// What a slice holds: how many extents its body starts with, and that body.
pub(super) type Content<'a> = (u32, &'a [u8]);

/// How many slices of parity follow a frame of `count` slices.
pub(super) fn groups(count: u32) -> u32 {
    count.min(2)
}

/// The body of the slice of parity that has this `number`.
pub(super) fn of<'a>(
    number: u32,
    count: u32,
    slices: impl Iterator<Item = (u32, Content<'a>)>,
) -> Vec<u8> {
    let (mut sum, groups) = (Vec::new(), groups(count));
    for (_, (spans, body)) in slices.filter(|(other, _)| other % groups == number % groups) {
        let mut lengths = Vec::new();
        lengths.put_u32_le(spans);
        lengths.put_u32_le(body.len() as u32);
        add(&mut sum, 0, &lengths);
        add(&mut sum, lengths.len(), body);
    }
    sum
}

/// The content of the lost slice `number`. `intact` has the others, with those of parity. `None` if
/// its group has lost another.
pub(super) fn rebuild(
    number: u32,
    count: u32,
    intact: &[(u32, Content<'_>)],
) -> Option<(u32, Vec<u8>)> {
    let groups = groups(count);
    let group = Vec::from_iter(intact.iter().filter(|it| it.0 % groups == number % groups));
    let (&&(last, (_, parity)), others) = group.split_last()?;
    if last < count || group.len() != (last / groups) as usize {
        return None;
    }
    let mut sum = of(number, count, others.iter().map(|it| **it));
    add(&mut sum, 0, parity);
    let mut rest = &sum[..];
    let (spans, length) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    Some((spans, rest.get(..length as usize)?.to_vec()))
}

fn add(sum: &mut Vec<u8>, at: usize, bytes: &[u8]) {
    sum.resize(sum.len().max(at + bytes.len()), 0);
    sum[at..].iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}
