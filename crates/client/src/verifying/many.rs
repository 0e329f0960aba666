//! Many accounts at one height, so that their sum reconciles.

use kestrel_ledger::Address;

use super::VerifyingClient;
use crate::{
    AccountsQuery, Client, Error, MAX_ADDRESSES, Verified, VerifyError, verify::accounts_by_own_set,
};

impl VerifyingClient {
    /// Any number of accounts, in order, all at the height that [`Self::account`] gives the first.
    pub async fn accounts(&mut self, addresses: &[Address]) -> Result<Vec<Verified>, Error> {
        let Some((first, rest)) = addresses.split_first() else { return Ok(Vec::new()) };
        let first = self.account(first).await?;
        Ok([first].into_iter().chain(self.accounts_at(rest, first.height).await?).collect())
    }

    /// The same at a given final height. Nodes keep the state of the newest heights only, by default
    /// 120, and refuse an older one as [`crate::ErrorCode::Gone`].
    pub async fn accounts_at(
        &mut self,
        addresses: &[Address],
        height: u64,
    ) -> Result<Vec<Verified>, Error> {
        self.check_verifiable(height)?;
        let mut all = Vec::with_capacity(addresses.len());
        for some in addresses.chunks(MAX_ADDRESSES) {
            let mut call = self.nodes.call(self.retry_timeout);
            all.extend(loop {
                let node = self.next_node(&mut call, height).await?;
                let result = self.accounts_from(&node, some, height).await;
                if let Some(result) = call.conclude(result) {
                    break result?;
                }
            });
        }
        Ok(all)
    }

    async fn accounts_from(
        &mut self,
        node: &Client,
        addresses: &[Address],
        height: u64,
    ) -> Result<Vec<Verified>, Error> {
        let query =
            AccountsQuery { addresses: addresses.into(), height: Some(height), proof: true };
        let answer = node.accounts(&query).await?;
        let verified =
            self.verify(node, |trust| accounts_by_own_set(trust, addresses, &answer)).await?;
        if answer.height != height {
            return Err(VerifyError::OtherBlock.into());
        }
        if let Some(proof) = answer.proof.filter(|proof| proof.certificate.is_some()) {
            let header = &proof.headers[0];
            self.note(height, header.timestamp)?;
            self.start_ancestors_at(header);
            self.ensure_linked(node, header).await?;
        }
        Ok(verified)
    }
}
