//! Which run a cancel is meant for. No I/O.
//!
//! On a chain that continues another, each payment that is made anew tries the sender's nonces from the first on, and
//! so meets every cancel. There a cancel names its run in its salt, and the successors of other runs pass it. Copies
//! of a run agree on that, since it depends only on the chain and on what they pay.

use kestrel_ledger::{Genesis, Transfer, Unit};

use super::{Row, Run, bundle::Part};

/// How the salt of a cancel begins if it names a run. Any other cancel ends every payment that meets it.
const NAMED: [u8; 4] = *b"only";

/// The salt of a run's cancels. Runs that pay the same may share it, and then one's cancel ends both.
#[derive(Clone, Copy)]
pub(super) struct Target(pub [u8; 8]);

impl Target {
    pub fn of(run: &Run, genesis: &Genesis) -> Self {
        let mut salt = [0; 8];
        if !genesis.ancestors().is_empty() {
            // A successor has the parts of the payment before it. An id covers no reference, so that stands in for the nonce.
            let word = |Part { to, amount, reference, .. }| {
                let text = reference.iter().flat_map(|it| it.as_str().bytes());
                let nonce =
                    text.fold(0_u64, |sum, it| sum.wrapping_mul(131).wrapping_add(it.into()));
                let [a, b, c, d, ..] = Transfer { to, amount, nonce, ..run.first.transfer }.id().0;
                u32::from_be_bytes([a, b, c, d])
            };
            let name = run.parts().map(word).fold(0, u32::wrapping_add);
            salt.copy_from_slice(&[NAMED, name.to_be_bytes()].concat());
        }
        Self(salt)
    }

    /// Whether the unit that has taken the nonce of one of the run's rows calls the run off.
    pub fn is_ended_by(self, rival: Unit<'_>, row: &Row) -> bool {
        let salt = rival.records()[0].terms().and_then(Result::ok).map(|it| it.salt);
        let is_named = |salt: [u8; 8]| salt.starts_with(&NAMED);
        let is_for_another =
            is_named(self.0) && salt.is_some_and(|it| is_named(it) && it != self.0);
        rival.is_cancel() && !(is_for_another && row.origin.is_some())
    }
}
