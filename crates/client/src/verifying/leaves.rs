//! What the state of protocol 3 proves beside accounts: receipts, and the sum of all fees.

use kestrel_ledger::{
    Account, Address, FinalProof, Header, Proven, ProvenReceipt, Receipt, fees_key,
};
use kestrel_trie::Fragment;

use super::{NEWEST, VerifyingClient};
use crate::{
    AccountProof, ApiError, Client, Error, FeesQuery, ReceiptAnswer, VerifyError,
    verify::{payment_in, state_by_own_set, value_at},
};

impl VerifyingClient {
    /// The payment at a `place` of a final block, with a receipt that [checks without any node](crate::verify_receipt).
    pub async fn receipt(
        &mut self,
        height: u64,
        place: u16,
    ) -> Result<(Proven, ProvenReceipt), Error> {
        let chain = *self.trust.genesis().chain_id();
        let ask = async |node: &Client| {
            let answer = node.receipt(height, place).await?;
            let Receipt { chain_id, height: at, place: its_place, .. } = answer.receipt;
            let fits = (chain_id, at, its_place) == (chain, height, place);
            Ok(fits.then_some(answer).ok_or(VerifyError::OtherBlock)?)
        };
        self.prove_receipt(ask).await
    }

    /// Proves a receipt under today's validators, however old it is. It may be of a chain that this one continues.
    pub async fn renew(&mut self, receipt: &Receipt) -> Result<(Proven, ProvenReceipt), Error> {
        let ask = async |node: &Client| {
            let proof = node.leaf(&receipt.chain_id, receipt.height).await?;
            Ok(ReceiptAnswer { receipt: receipt.clone(), proof })
        };
        self.prove_receipt(ask).await
    }

    async fn prove_receipt(
        &mut self,
        ask: impl AsyncFn(&Client) -> Result<ReceiptAnswer, Error>,
    ) -> Result<(Proven, ProvenReceipt), Error> {
        let mut call = self.nodes.call(self.retry_timeout);
        loop {
            // First, so that the newest set is known.
            self.ensure_polled().await?;
            let node = self.next_node(&mut call, NEWEST).await?;
            let check = async {
                let ReceiptAnswer { receipt, proof } = ask(&node).await?;
                let (header, state) = self.state(&node, &proof).await?;
                let is_by_the_newest = header.height >= self.set_begins();
                let certificate = proof.certificate.filter(|_| is_by_the_newest);
                let certificate =
                    certificate.ok_or_else(|| ApiError::not_yet("the node is behind"))?;
                let payment = payment_in(&state, &receipt, self.trust.genesis().fees())?;
                let (path, proof) =
                    (proof.path, FinalProof { headers: proof.headers, certificate });
                Ok((payment, ProvenReceipt { receipt, proof, path }))
            };
            if let Some(result) = call.conclude(check.await) {
                return result;
            }
        }
    }

    /// A final height, and the sum of the fees that were burned under protocol 3 up to there. Unless a `height` is
    /// named, it is one that a poll shows to be the newest.
    pub async fn fees(&mut self, height: Option<u64>) -> Result<(u64, u64), Error> {
        let height = match height {
            Some(height) => self.ensure_polled().await.map(|()| height)?,
            None => self.newest_account(&Address::MARK, 0).await?.height,
        };
        let mut call = self.nodes.call(self.retry_timeout);
        loop {
            let node = self.next_node(&mut call, height).await?;
            let check = async {
                let answer = node.fees(FeesQuery { height: Some(height), proof: true }).await?;
                let (header, state) =
                    self.state(&node, &answer.proof.ok_or(VerifyError::NoProof)?).await?;
                let sum =
                    value_at(&state, &fees_key())?.as_ref().map(Account::from_value).transpose();
                let proven =
                    (header.height, sum.map_err(VerifyError::from)?.unwrap_or_default().balance);
                let fits = proven == (height, answer.total);
                Ok(fits.then_some(proven).ok_or(VerifyError::Contradiction)?)
            };
            if let Some(result) = call.conclude(check.await) {
                return result;
            }
        }
    }

    /// The header and the part of the state that `node` has shown. If its set has retired, headers must link it.
    pub(crate) async fn state(
        &mut self,
        node: &Client,
        proof: &AccountProof,
    ) -> Result<(Header, Fragment), Error> {
        let (header, state) = self
            .verify(node, super::Signed::of_state(proof), |trust| state_by_own_set(trust, proof))
            .await?;
        self.take_header(node, proof).await.map(|()| (header, state))
    }

    /// Takes note of a verified proof, and fails if its set has retired and no headers link it.
    pub(super) async fn take_header(
        &mut self,
        node: &Client,
        proof: &AccountProof,
    ) -> Result<(), Error> {
        let Some(header) = proof.certificate.as_ref().and(proof.headers.first()) else {
            return Ok(());
        };
        self.note(header.height, header.timestamp)?;
        self.start_ancestors_at(header);
        self.ensure_linked(node, header).await
    }
}
