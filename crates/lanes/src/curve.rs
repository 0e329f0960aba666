//! Four points of -x² + y² = 1 + dx²y² at a time. Since d is no square, the one formula for sums holds for
//! all points of the curve: equal ones, the neutral one, and those of small order.

use std::arch::x86_64::*;

use crate::field::{Fe, Lanes, each, is_all, lanes, limbs, limbs_of, numbers, splat};

const ZERO: [u64; 10] = [0; 10];
const ONE: [u64; 10] = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0];
/// -121665 / 121666, twice that, and a square root of -1.
const D: [u64; 10] = [
    56195235, 13857412, 51736253, 6949390, 114729, 24766616, 60832955, 30306712, 48412415, 21499315,
];
const TWICE_D: [u64; 10] = [
    45281625, 27714825, 36363642, 13898781, 229458, 15978800, 54557047, 27058993, 29715967, 9444199,
];
const ROOT: [u64; 10] = [
    34513072, 25610706, 9377949, 3500415, 12389472, 33281959, 41962654, 31548777, 326685, 11406482,
];

/// x, y, z and t, for the point (x / z, y / z) with xy = zt.
#[derive(Clone, Copy)]
pub struct Points(pub [Fe; 4]);

/// One point, ready to be added: the limbs of y + x (an `Fe<2>`), y - x (an `Fe<3>`) and 2dxy (an `Fe`).
pub type Addend = [[u64; 10]; 3];

/// `None` if any is no point. As ZIP 215 says, y need not be below p, and an x of zero may have either sign.
#[target_feature(enable = "avx2")]
pub fn decompress(encoded: [&[u8; 32]; 4]) -> Option<[Addend; 4]> {
    let ([a, b, c, d], one) = (encoded.map(limbs_of), Fe::<1>::splat(&ONE));
    let y: Fe = Fe(limbs!(I => lanes([a[I], b[I], c[I], d[I]])));
    // x² = u / v. If that has a root, this guess or its product with the root of -1 is one.
    let yy = y.squared(1);
    let (u, v): (_, Fe<2>) = (yy.sub::<3>(&one).reduced(), yy.mul(&Fe::<1>::splat(&D)).add(&one));
    let guess = u.mul(&v).to_p58().mul(&u);
    let vxx = guess.squared(1).mul(&v);
    let (is_root, is_turned) = (vxx.sub::<3>(&u).is_zero(), vxx.add::<2, _>(&u).is_zero());
    is_all(_mm256_or_si256(is_root, is_turned)).then_some(())?;
    let x = guess.mul(&Fe::<1>::splat(&ROOT)).or_where(is_root, &guess).reduced();
    let signs = lanes(encoded.map(|it| u64::from(it[31] >> 7)));
    let has_sign = _mm256_cmpeq_epi64(_mm256_and_si256(x.0[0], splat(1)), signs);
    let x = x.neg().reduced().or_where(has_sign, &x);

    let parts = [y.add::<2, _>(&x).0, y.sub::<3>(&x).0, x.mul(&y).mul(&Fe::<1>::splat(&TWICE_D)).0];
    let mut addends = [[ZERO; 3]; 4];
    for (part, limbs) in parts.into_iter().enumerate() {
        for (limb, all) in limbs.into_iter().enumerate() {
            addends.iter_mut().zip(numbers(all)).for_each(|(it, number)| it[part][limb] = number);
        }
    }
    Some(addends)
}

impl Points {
    #[target_feature(enable = "avx2")]
    pub fn neutral() -> Self {
        Self([Fe::splat(&ZERO), Fe::splat(&ONE), Fe::splat(&ONE), Fe::splat(&ZERO)])
    }

    #[target_feature(enable = "avx2")]
    pub fn are_neutral(&self) -> bool {
        let [x, y, z, _] = &self.0;
        is_all(_mm256_and_si256(x.is_zero(), y.sub::<3>(z).is_zero()))
    }

    /// The point of one lane, in all four.
    #[target_feature(enable = "avx2")]
    pub fn lane(&self, lane: usize) -> Self {
        Self(self.0.map(|it| Fe(limbs!(I => splat(numbers(it.0[I])[lane])))))
    }

    #[target_feature(enable = "avx2")]
    pub fn add(&self, Self([x, y, z, t]): &Self) -> Self {
        let (t, z) = (t.mul(&Fe::<1>::splat(&TWICE_D)), self.0[2].mul(z));
        self.add_parts(&y.add(x), &y.sub(x), &t, &z)
    }

    /// Adds one point to each lane, or takes it away where the mask is set.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_or_take(&self, [sum, difference, t]: &Addend, takes: Lanes) -> Self {
        // The negative of a point has the other x.
        let (sum, difference, t): (Fe<3>, Fe<3>, Fe) =
            (Fe::splat(sum), Fe::splat(difference), Fe::splat(t));
        let swapped = (sum.or_where(takes, &difference), difference.or_where(takes, &sum));
        self.add_parts(&swapped.0, &swapped.1, &t.or_where(takes, &t.neg()), &self.0[2])
    }

    /// The formula of Hisil, Wong, Carter and Dawson (2008), given the other point's y + x, y - x and 2dt, and
    /// the product of both z.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_parts<const T: u64>(
        &self,
        sum: &Fe<3>,
        difference: &Fe<3>,
        dt: &Fe<T>,
        zz: &Fe,
    ) -> Self {
        let [x, y, _, t] = &self.0;
        let (a, b) = (y.sub::<3>(x).mul(difference), y.add::<2, _>(x).mul(sum));
        let (c, d) = (t.mul(dt), zz.add::<2, _>(zz));
        let (e, f, g, h): (Fe<3>, Fe<4>, Fe<3>, Fe<2>) =
            (b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
        Self([f.mul(&e), g.mul(&h), f.mul(&g), e.mul(&h)])
    }
}
