//! What one validator reports of all the others. No I/O.

use std::collections::BTreeMap;

use kestrel_ledger::ValidatorSet;

/// What is known of a validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// On the mesh, where a link works whichever side has dialled.
    pub connected: bool,
    pub signing: bool,
    pub complete: bool,
    /// Calls to its state port fail, so it answers no poll and supplies no state.
    pub closed: bool,
}

impl Standing {
    pub fn to_byte(self) -> u8 {
        let flags = [self.connected, self.signing, self.complete, self.closed];
        (0..).zip(flags).map(|(bit, flag)| u8::from(flag) << bit).sum()
    }

    pub fn from_byte(byte: u8) -> Self {
        let [connected, signing, complete, closed] = [1, 2, 4, 8].map(|bit| byte & bit != 0);
        Self { connected, signing, complete, closed }
    }
}

/// The standing of each member, if the report is on this `set`.
pub fn decode(set: &ValidatorSet, standings: &[u8]) -> Option<Vec<Standing>> {
    let bytes = standings.strip_prefix(&set.digest().0).filter(|it| it.len() == set.len())?;
    Some(bytes.iter().copied().map(Standing::from_byte).collect())
}

/// Whom to leave out so that all others that `count` have links to one another. Each report has its author's
/// index. A liar that denies all its links costs only itself.
pub fn poorly_linked(
    reports: impl Iterator<Item = (usize, Vec<Standing>)>,
    count: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let broken = reports.flat_map(|(from, report)| {
        (0..report.len()).filter(move |to| !report[*to].connected).map(move |to| [from, to])
    });
    let mut broken = Vec::from_iter(broken.filter(|link| link.iter().all(|end| count(*end))));
    let worst = || {
        let mut ends = BTreeMap::<usize, usize>::new();
        broken.iter().flatten().for_each(|end| *ends.entry(*end).or_default() += 1);
        let (worst, _) = ends.into_iter().max_by_key(|(_, links)| *links)?;
        broken.retain(|link| !link.contains(&worst));
        Some(worst)
    };
    std::iter::from_fn(worst).collect()
}
