//! Our curve arithmetic against `curve25519-dalek`. One input on which they differ splits the validators.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use kestrel_lanes::{Term, vanishes};

use crate::target::Target;

pub fn targets() -> Vec<Target> {
    let mixed = EIGHT_TORSION.map(|it| (it + ED25519_BASEPOINT_POINT).compress().0);
    let unreduced = std::array::from_fn(|at| if at == 0 { 0xee } else { 0xff });
    let points = [mixed[0], mixed[1], EIGHT_TORSION[1].compress().0, unreduced];
    let seeds = points.map(|point| [point, [0xff; 32], mixed[2], [0x44; 32]].concat());
    vec![Target::new("lanes_sum", seeds.into(), sum).with_slack(256 << 10)]
}

/// Pairs of a point and its factor. Then comes the point that cancels them, unless the first factor's top bit is clear.
fn sum(bytes: &[u8]) -> bool {
    let pairs = bytes.as_chunks::<32>().0.as_chunks().0.iter();
    let mut terms: Vec<Term> = pairs.map(|[point, factor]| (*point, *factor)).collect();
    let cancels = terms.first().is_some_and(|(_, factor)| factor[31] >= 0x80);
    terms.iter_mut().for_each(|(_, factor)| factor[31] &= 0x1f);
    let mut sum = EdwardsPoint::optional_multiscalar_mul(
        terms.iter().map(|it| Scalar::from_bytes_mod_order(it.1)),
        terms.iter().map(|it| CompressedEdwardsY(it.0).decompress()),
    );
    if cancels && let Some(sum) = &mut sum {
        terms.push(((-std::mem::take(sum)).compress().0, Scalar::ONE.to_bytes()));
    }
    let wanted = sum.is_some_and(|it| it.is_small_order());
    assert_eq!(vanishes(&terms).unwrap_or(wanted), wanted);
    wanted
}
