//! An account's payments over a period, with its balance after each.
//!
//! **The rows are a node's word.** Only the account's present balance and nonce are proven. The rows are walked back
//! from those, which catches a gap among the debits, and a history that the balance cannot have had. A missing,
//! altered or invented credit can pass, and so can an altered debit. The balances before it are then wrong too.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kestrel_ledger::{Account, Address, Fees, Genesis};

use crate::{
    AccountPayment, AccountPayments, Client, Cursor, Error, ErrorCode, HeightAnswer, MAX_PAYMENTS,
    Order, PaymentsQuery, Verified, VerifyError, VerifyingClient, insist,
};

/// Which payments a statement has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Period {
    /// So many of the newest.
    Last(usize),
    /// All in these blocks, as far as there are any yet. The later ones are read too, for the balances.
    Heights(RangeInclusive<u64>),
}

/// See [`VerifyingClient::statement`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Statement {
    /// The account now. Nothing else here is proven.
    pub proven: Verified,
    /// The blocks that the lines are from. The lowest may have more, before the first of [`Period::Last`].
    pub heights: RangeInclusive<u64>,
    /// Oldest first.
    pub lines: Vec<Line>,
    /// The balance before the first line, unless a later fee is unknown or the period has no block.
    pub opening: Option<u64>,
    /// Whether it has fewer lines than were asked for, because the nodes have dropped the older blocks.
    pub is_cut_short: bool,
}

/// One payment of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Line {
    /// As the node gave it.
    pub payment: AccountPayment,
    /// The account's balance after it, unless a later fee is unknown.
    pub balance: Option<u64>,
}

impl VerifyingClient {
    /// The payments of `address` in a period of this chain, from a node that has an index by account.
    ///
    /// **Only the present account is proven.** The lines are held against its nonce and its balance, which
    /// catches a gap among the debits, but a node can drop, alter or invent a credit.
    pub async fn statement(
        &mut self,
        address: &Address,
        period: Period,
    ) -> Result<Statement, Error> {
        let proven = match self.accepts_stale() {
            true => self.sender(address, 0).await?,
            false => self.recent_account(address, 0).await?,
        };
        // A node that is refused for now, or whose turn is over, goes on where it was.
        let (mut call, mut walks) = (self.nodes.call(self.retry_timeout), BTreeMap::new());
        let mut longest: Option<Statement> = None;
        loop {
            let node = call.next_node().await;
            let walk = walks.entry(node.url().to_owned());
            let walk = walk.or_insert_with(|| Walk::new(*address, proven, &period));
            let (before, turn) = (walk.next, self.nodes.turn(&node));
            let result = walk.run(&node, self.trust().genesis(), turn).await;
            if walk.next != before {
                call.extend(self.retry_timeout);
            }
            let is_gone = result.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::Gone));
            if is_gone && matches!(period, Period::Last(_)) && walk.lowest <= proven.height {
                let short = longest.filter(|it| *it.heights.start() < walk.lowest);
                longest = short.or_else(|| Some(walk.statement(true)));
            }
            if let Some(result) = call.conclude(result.map(|()| walk.statement(false))) {
                return result
                    .or_else(|error| longest.filter(|_| !error.is_retryable()).ok_or(error));
            }
        }
    }

    /// The first block of a time, in Unix milliseconds, or later. It is a node's word, and the leaders' clocks.
    pub async fn height_at(&self, time: u64) -> Result<HeightAnswer, Error> {
        let ask = |node: Client| async move { node.height_at(time, self.accepts_stale()).await };
        self.nodes.ask(self.retry_timeout, ask).await
    }
}

/// Goes back through one node's rows, from the proven account.
struct Walk {
    address: Address,
    proven: Verified,
    heights: RangeInclusive<u64>,
    most: usize,
    /// The `before` of the next page.
    next: Option<Cursor>,
    /// The lowest height that has been searched.
    lowest: u64,
    /// Newest first.
    lines: Vec<Line>,
    /// Before the rows so far. The balance is a lower bound, and the true one is at most `doubt` more.
    account: (i128, u64),
    doubt: i128,
}

impl Walk {
    fn new(address: Address, proven: Verified, period: &Period) -> Self {
        let (heights, most) = match period {
            Period::Last(most) => (1..=proven.height, *most),
            Period::Heights(it) => (1.max(*it.start())..=proven.height.min(*it.end()), usize::MAX),
        };
        let (Account { balance, nonce }, lowest) =
            (proven.account.unwrap_or_default(), proven.height + 1);
        let (account, next) = ((balance.into(), nonce), Some(Cursor::block(lowest)));
        Self { address, proven, heights, most, next, lowest, lines: Vec::new(), account, doubt: 0 }
    }

    /// An account that is empty has never been paid, so nothing older needs to be searched.
    fn is_at_its_start(&self) -> bool {
        self.account == (0, 0) && self.doubt == 0
    }

    async fn run(
        &mut self,
        node: &Client,
        genesis: &Genesis,
        turn: impl Fn() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let is_over =
            |it: &Self| it.next.is_none() || it.heights.is_empty() || it.is_at_its_start();
        while self.lines.len() < self.most && !is_over(self) {
            turn()?;
            let query = self.query();
            let ask = || insist(|| node.account_payments(&self.address, query));
            let page = node.past(ErrorCode::Gone, ask).await?;
            if page.chain_id != *genesis.chain_id() {
                return Err(Error::OtherChain(page.chain_id));
            }
            self.take(query, &page, genesis.fees()).ok_or(VerifyError::History)?;
            // Only a chain that continues another begins with used nonces.
            let is_all = self.next.is_none() && self.lowest == 1 && genesis.ancestors().is_empty();
            if is_all && self.account.1 > 0 {
                return Err(VerifyError::History.into());
            }
        }
        Ok(())
    }

    fn query(&self) -> PaymentsQuery {
        PaymentsQuery {
            after: Some(Cursor::block(self.heights.start() - 1)),
            before: self.next,
            order: Some(Order::Newest),
            limit: Some(MAX_PAYMENTS.min(self.most - self.lines.len())),
            own: false,
        }
    }

    fn take(&mut self, query: PaymentsQuery, page: &AccountPayments, fees: Fees) -> Option<()> {
        let (low, high) = query.positions(0).into_inner();
        let reached = query.next(page).map_or(low, |it| it.positions(0).end() + 1);
        let is_progress = page.next.is_none() || (low..=high).contains(&reached);
        (is_progress && page.payments.len() <= query.limit()).then_some(())?;
        let mut left = reached..=high;
        for payment in &page.payments {
            let position =
                payment.height.checked_mul(1 << 16)? | u64::from(payment.transfer.place?);
            left.contains(&position).then_some(())?;
            left = reached..=position - 1;
            if self.heights.contains(&payment.height) {
                self.lines.push(Line { payment: *payment, balance: self.balance() });
            }
            self.undo(payment, fees)?;
        }
        (self.next, self.lowest) = (page.next, reached >> 16);
        Some(())
    }

    fn undo(&mut self, payment: &AccountPayment, fees: Fees) -> Option<()> {
        let (it, (balance, nonce)) = (payment.transfer, &mut self.account);
        (it.has_its_id() && it.amount > 0 && [it.from, it.to].contains(&self.address))
            .then_some(())?;
        if it.to == self.address {
            *balance -= i128::from(it.amount);
        }
        if it.from == self.address {
            let possible = [false, true].map(|made| fees.cost(0, made));
            (it.fee.is_none() || possible.contains(&it.fee)).then_some(())?;
            *nonce = nonce.checked_sub(1).filter(|next| *next == it.nonce)?;
            *balance += i128::from(it.amount) + i128::from(it.fee.unwrap_or(fees.transfer));
            self.doubt += i128::from(if it.fee.is_none() { fees.account } else { 0 });
        }
        (*balance + self.doubt >= 0 && *balance <= u64::MAX.into()).then_some(())
    }

    fn balance(&self) -> Option<u64> {
        u64::try_from(self.account.0).ok().filter(|_| self.doubt == 0)
    }

    fn statement(&self, is_cut_short: bool) -> Statement {
        let (first, last) = self.heights.clone().into_inner();
        let first = if self.is_at_its_start() { first } else { first.max(self.lowest) };
        let lines = self.lines.iter().rev().copied().collect();
        Statement {
            proven: self.proven,
            heights: first..=last,
            lines,
            opening: self.balance().filter(|_| first <= last),
            is_cut_short,
        }
    }
}

#[cfg(test)]
mod tests;
