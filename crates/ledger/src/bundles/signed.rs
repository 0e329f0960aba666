//! The signatures of units. Those of bundles and of plain transfers share one batch.

use super::bundle::namespace;
use crate::{
    ChainId, Unit,
    payments::{
        signatures::{Claim, claims_hold},
        transfer,
    },
};

/// A failed batch is checked again in groups of this size, and a failed group one by one. A single
/// check costs only four times a place in a batch, so deeper searches lose more than they save.
const GROUP: usize = 24;

/// Whether all signatures of these units hold. A bundle of an unsound form has none that does.
pub fn units_signed<'a>(chain: &ChainId, units: impl IntoIterator<Item = Unit<'a>>) -> bool {
    let (plain, bundled) = (transfer::namespace(chain), namespace(chain));
    let units = units.into_iter();
    let mut claims = Vec::with_capacity(units.size_hint().0);
    for unit in units {
        if unit.is_plain() {
            claims.push(Claim::of(&plain, &unit.records()[0]));
            continue;
        }
        let Some((digest, signed)) = unit.signed_digest() else { return false };
        claims.extend(signed.iter().map(|(key, it)| Claim::new(&bundled, &digest, key, it)));
    }
    claims_hold(&claims)
}

/// The indices, ascending, of the units that are not [signed](units_signed).
pub fn badly_signed(chain: &ChainId, units: &[Unit<'_>]) -> Vec<usize> {
    let all_hold = |units: &[Unit<'_>]| units_signed(chain, units.iter().copied());
    if units.len() > GROUP && all_hold(units) {
        return Vec::new();
    }
    let holds = |unit: Unit<'_>| match unit.is_plain() {
        true => unit.records()[0].is_signed(chain),
        false => all_hold(&[unit]),
    };
    let failed = (0..).step_by(GROUP).zip(units.chunks(GROUP)).filter(|it| !all_hold(it.1));
    let each = failed.flat_map(|(start, group)| (start..).zip(group));
    each.filter(|(_, unit)| !holds(**unit)).map(|(index, _)| index).collect()
}
