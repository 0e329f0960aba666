//! A payment that is written down first, signed elsewhere, and sent once enough keys have signed.

use std::collections::BTreeMap;

use kestrel_ledger::{Address, ChainId, Deadline, FormError, Policy, Signature, Unsealed, decimal};
use serde::{Deserialize, Serialize};

use super::{
    Part, Payment, Row, Run, Signer,
    bundle::{Bundle, add_signature},
};
use crate::{Error, InvalidPayment, VerifyingClient};

/// One bundle, with the signatures that it has so far. It holds no secret, and is never signed anew: however often
/// it is sent, it is paid at most once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The only chain on which it counts.
    pub chain_id: ChainId,
    /// Who pays.
    pub from: Address,
    /// That of the sender, if it is a shared account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy: Option<Policy>,
    /// The first part's.
    #[serde(with = "decimal")]
    pub nonce: u64,
    /// All are paid, or none.
    pub parts: Vec<Part>,
    /// See [`Deadline`].
    #[serde(with = "decimal")]
    pub last_height: u64,
    /// See [`Deadline`].
    #[serde(with = "decimal")]
    pub last_second: u64,
    #[serde(with = "hex")]
    salt: [u8; 8],
    /// See [`Payment::unused_at`].
    pub unused_at: u64,
    /// By their keys.
    pub signatures: BTreeMap<Address, Signature>,
}

impl Proposal {
    /// The bytes that are signed, with all its signatures. It fails if one of those does not hold.
    pub fn bundle(&self) -> Result<Unsealed, Error> {
        let Self { from, nonce, last_height, last_second, salt, .. } = *self;
        if self.parts.iter().any(|it| it.to.is_anyones()) {
            return Err(Error::InvalidPayment(InvalidPayment::AnyonesAddress));
        }
        let (rows, deadline) =
            (Part::rows(self.parts.clone()), Deadline { last_height, last_second });
        let mut bundle = match self.policy.clone() {
            Some(policy) if policy.address() != from => Err(FormError::OtherAccount),
            Some(policy) => Unsealed::shared(policy, nonce, &rows, deadline, salt),
            None => Unsealed::new(from, nonce, &rows, deadline, salt),
        }?;
        for (key, signature) in &self.signatures {
            let added = bundle.add(&self.chain_id, *key, *signature);
            added.or(Err(Error::InvalidPayment(InvalidPayment::Signature(*key))))?;
        }
        Ok(bundle)
    }

    /// Adds a signature. It needs no node.
    pub fn sign(&mut self, signer: &dyn Signer) -> Result<(), Error> {
        let (key, mut bundle) = (signer.address(), self.bundle()?);
        if !self.policy.as_ref().map_or(key == self.from, |it| it.keys().contains(&key)) {
            return Err(Error::InvalidPayment(InvalidPayment::Signature(key)));
        }
        self.signatures.insert(key, add_signature(&mut bundle, &self.chain_id, signer)?);
        Ok(())
    }

    /// How many more keys must sign.
    pub fn lacks(&self) -> usize {
        let needed = self.policy.as_ref().map_or(1, |it| it.threshold().into());
        usize::saturating_sub(needed, self.signatures.len())
    }

    /// What [`VerifyingClient::send_run`] takes, once enough keys have signed.
    pub fn seal(&self) -> Result<Run, Error> {
        let bundle = Bundle(self.bundle()?.seal()?);
        let row =
            Row::new(Payment { transfer: bundle.0[0], unused_at: self.unused_at }, Some(bundle));
        let mut run = Run::of([row]).expect("it has a row");
        run.stays_lost = true;
        Ok(run)
    }

    /// The [cancel](VerifyingClient::cancel) for it, to be signed by the same keys.
    pub async fn cancellation(&self, client: &mut VerifyingClient) -> Result<Self, Error> {
        let mut cancel = client
            .propose(self.from, self.policy.clone(), &[Part::new(self.from, 1)], None)
            .await?;
        let earlier =
            self.nonce.checked_sub(cancel.nonce).filter(|it| *it < kestrel_ledger::MAX_ROWS as u64);
        let earlier =
            earlier.ok_or(Error::InvalidPayment(InvalidPayment::Uncancellable(cancel.nonce)))?;
        cancel.parts = cancel.parts.repeat(earlier as usize + 1);
        Ok(cancel)
    }
}

impl VerifyingClient {
    /// Writes down one payment of up to 16 parts, with the sender's next nonce. The sender need not have the funds yet.
    /// `until` is as for [`Self::prepare_run`].
    pub async fn propose(
        &mut self,
        from: Address,
        policy: Option<Policy>,
        parts: &[Part],
        until: Option<u64>,
    ) -> Result<Proposal, Error> {
        let sender = self.recent_account(&from, 0).await?;
        self.require_bundles(sender.height)?;
        let Deadline { last_height, last_second } = super::deadline(sender.height, until)?;
        let proposal = Proposal {
            chain_id: *self.trust().genesis().chain_id(),
            from,
            policy,
            nonce: sender.account.unwrap_or_default().nonce,
            parts: parts.into(),
            last_height,
            last_second,
            salt: Unsealed::new_salt(),
            unused_at: sender.height,
            signatures: BTreeMap::new(),
        };
        proposal.bundle().map(|_| proposal)
    }
}
