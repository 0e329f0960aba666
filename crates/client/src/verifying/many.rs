//! Many accounts at one height, so that their sum reconciles.

use std::collections::HashSet;

use kestrel_ledger::Address;

use super::VerifyingClient;
use crate::{
    AccountQuery, AccountsQuery, Client, Error, ErrorCode, Verified, VerifyError,
    verify::accounts_by_own_set,
};

impl VerifyingClient {
    /// Any number of accounts, in order, all at one height. That is the one which [`Self::account`] gives
    /// the first, or a later one if the nodes drop that meanwhile.
    pub async fn accounts(&mut self, addresses: &[Address]) -> Result<Vec<Verified>, Error> {
        let Some(first) = addresses.first() else { return Ok(Vec::new()) };
        let first = self.account(first).await?;
        self.accounts_after(addresses, first).await
    }

    /// The same, given the answer for the first of `addresses`.
    pub async fn accounts_after(
        &mut self,
        addresses: &[Address],
        mut first: Verified,
    ) -> Result<Vec<Verified>, Error> {
        loop {
            let set = self.set_begins();
            let all = self.read_after(addresses, first).await?;
            // Otherwise the signers of its earlier parts have turned out to be retired.
            if set == self.set_begins() {
                return Ok(all);
            }
            first = self.account(&addresses[0]).await?;
        }
    }

    async fn read_after(
        &mut self,
        addresses: &[Address],
        mut first: Verified,
    ) -> Result<Vec<Verified>, Error> {
        let (mut all, mut lacked) = (vec![None; addresses.len()], usize::MAX);
        while let Some(place) = all.first_mut() {
            *place = Some(first);
            let Err(error) = self.fill(&mut all, addresses, first.height, true).await else {
                break;
            };
            let lacks = all.iter().filter(|it| it.is_none()).count();
            if error.code() != Some(ErrorCode::Gone) || lacks >= lacked {
                return Err(error);
            }
            // What has been read still holds at a later height, unless a block in between names the address.
            let (next, mut changed) = (first.height + 1, HashSet::new());
            let query = AccountQuery { min_height: Some(next), ..AccountQuery::default() };
            (first, lacked) = (self.account_with(&addresses[0], query).await?, lacks);
            for height in next..=first.height {
                let block = self.unpolled_block(height).await?;
                changed.extend(block.payments().flat_map(|(_, it)| [it.from, it.to]));
            }
            for (known, address) in all.iter_mut().zip(addresses) {
                known.take_if(|_| changed.contains(address));
            }
        }
        Ok(all.iter().flatten().map(|it| Verified { account: it.account, ..first }).collect())
    }

    /// The same at a given final height. Nodes keep the state of the newest heights only, by default
    /// 120, and refuse an older one as [`ErrorCode::Gone`].
    pub async fn accounts_at(
        &mut self,
        addresses: &[Address],
        height: u64,
    ) -> Result<Vec<Verified>, Error> {
        loop {
            let (mut all, set) = (vec![None; addresses.len()], self.set_begins());
            self.fill(&mut all, addresses, height, false).await?;
            if self.stands_after_poll().await? && set == self.set_begins() {
                return Ok(all.into_iter().flatten().collect());
            }
        }
    }

    /// Reads the accounts that are missing from `all`. If the caller `can_move` to a later height, one
    /// node's `gone` counts for all. Another may be down, and never say so.
    async fn fill(
        &mut self,
        all: &mut [Option<Verified>],
        addresses: &[Address],
        height: u64,
        can_move: bool,
    ) -> Result<(), Error> {
        self.check_verifiable(height)?;
        let (places, open): (Vec<_>, Vec<Address>) =
            all.iter_mut().zip(addresses).filter(|(place, _)| place.is_none()).unzip();
        let mut places = places.into_iter();
        while let rest @ [_, ..] = &open[open.len() - places.len()..] {
            let (mut call, mut gone) = (self.nodes.call(self.retry_timeout), None);
            let some = loop {
                let node = self.next_node(&mut call, height).await?;
                let result = self.accounts_from(&node, node.portion_of(rest), height).await;
                if let Err(Error::Api(refusal)) = &result
                    && can_move
                    && refusal.code == ErrorCode::Gone
                {
                    gone = Some(refusal.clone());
                    if rest.len() < open.len() {
                        call.end_after_this_round();
                    }
                }
                if let Some(result) = call.conclude(result) {
                    break result.map_err(|error| gone.map_or(error, Error::Api))?;
                }
            };
            some.into_iter().zip(&mut places).for_each(|(found, place)| *place = Some(found));
        }
        Ok(())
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
        let signed = answer.proof.as_ref().and_then(super::Signed::of_state);
        let verified = self
            .verify(node, signed, |trust| accounts_by_own_set(trust, addresses, &answer))
            .await?;
        if answer.height != height {
            return Err(VerifyError::OtherBlock.into());
        }
        self.take_header(node, &answer.proof.ok_or(VerifyError::NoProof)?).await?;
        Ok(verified)
    }
}
