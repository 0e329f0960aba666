//! An account's payments over a period, with its balance after each.
//!
//! The rows are walked back from the proven account, and each has a receipt. That shows them to be true. None is missing
//! if the walk meets an *anchor*: a value of the account that the caller has proven before, or zero. Rows from before
//! protocol 3 have no receipts, and are a node's word.

mod times;

use std::{collections::BTreeMap, ops::RangeInclusive};

use kestrel_ledger::{Account, Address, Anchor, ChainId, Fees, Proven, is_complete};

pub use self::times::TimeSearch;
use crate::{
    AccountPayment, AccountPayments, Client, Cursor, Error, ErrorCode, FinalTransfer, MAX_PAYMENTS,
    Order, PaymentsQuery, Verified, VerifyError, VerifyingClient, insist, verify::payment_in,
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
    /// The account now. Save it as an anchor for the next statement.
    pub proven: Verified,
    /// The blocks that the lines are from. The lowest may have more, before the first of [`Period::Last`].
    pub heights: RangeInclusive<u64>,
    /// Oldest first.
    pub lines: Vec<Line>,
    /// The balance before the first line, unless a later fee is unknown or the period has no block.
    pub opening: Option<u64>,
    /// Whether it has fewer lines than were asked for, because the nodes have dropped the older blocks.
    pub is_cut_short: bool,
    /// Proven: the lines have every payment above this height, up to their last block, so the balances there are right
    /// too. Any other line may be true and yet have a wrong balance, since a credit after it may be missing.
    pub complete_above: Option<u64>,
    /// The same on the node's word.
    listed_above: u64,
}

impl Statement {
    /// Whether it is proven to have every payment of its blocks.
    pub fn is_complete(&self) -> bool {
        self.complete_above.is_some_and(|it| it < *self.heights.start())
    }

    /// The height up to which a reader has all payments, who had them up to `before` and now has these lines. It stays
    /// where it was if any lie between. A reader who had none begins here.
    pub fn bookmark(&self, before: Option<u64>) -> u64 {
        match before {
            None => self.proven.height.min(*self.heights.end()),
            Some(before) if before < self.listed_above || self.heights.is_empty() => before,
            Some(before) => before.max(*self.heights.end()),
        }
    }
}

/// One payment of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Line {
    /// The payment.
    pub payment: AccountPayment,
    /// False for the node's word on a block from before protocol 3.
    pub is_proven: bool,
    /// The account's balance after it, unless a later fee is unknown.
    pub balance: Option<u64>,
}

impl VerifyingClient {
    /// The payments of `address` in a period of this chain, from a node that has an index by account.
    ///
    /// It reads on to the newest of the `anchors` below the period. Those must be proven, and of this address and chain.
    pub async fn statement(
        &mut self,
        address: &Address,
        period: Period,
        anchors: &[Anchor],
    ) -> Result<Statement, Error> {
        let least = anchors.iter().map(|it| it.height).fold(0, u64::max);
        let proven = self.newest_account(address, least).await?;
        // A node that is refused for now, or whose turn is over, goes on where it was.
        let (mut call, mut walks) = (self.nodes.call(self.retry_timeout), BTreeMap::new());
        let mut longest: Option<Statement> = None;
        loop {
            let node = call.next_node().await;
            let walk = walks.entry(node.url().to_owned());
            let walk = walk.or_insert_with(|| Walk::new(*address, proven, &period, anchors));
            let (before, turn) = (walk.next, self.nodes.turn(&node));
            let result = walk.run(&node, self, turn).await;
            if walk.next != before {
                call.extend(self.retry_timeout);
            }
            let is_gone = result.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::Gone));
            if is_gone && walk.is_of_use() {
                let short = longest.filter(|it| *it.heights.start() < walk.lowest);
                longest = short.or_else(|| Some(walk.statement(!walk.has_all_lines())));
            }
            let result = result.map(|()| walk.statement(false));
            // A page that was refused may be half taken, and the list of nodes may have this URL again.
            if result.as_ref().is_err_and(|it| !it.is_retryable()) {
                walks.remove(node.url());
            }
            if let Some(result) = call.conclude(result) {
                return result
                    .or_else(|error| longest.filter(|_| !error.is_retryable()).ok_or(error));
            }
        }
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
    /// The height of the newest row that is older than the lines.
    left_out: Option<u64>,
    /// The balance before the lines so far, if there are any.
    opening: Option<Option<u64>>,
    /// Oldest first. Each goes once the rows above it have been held against it.
    anchors: Vec<Anchor>,
    /// The lowest anchor that has been reached, and the rows below it, newest first. None below a row without a receipt.
    checked: Option<(Anchor, Vec<Proven>)>,
    complete_above: Option<u64>,
    /// Before the rows so far. The balance is a lower bound, and the true one is at most `doubt` more.
    account: (i128, u64),
    doubt: i128,
}

impl Walk {
    fn new(address: Address, proven: Verified, period: &Period, anchors: &[Anchor]) -> Self {
        let (heights, most) = match period {
            Period::Last(most) => (1..=proven.height, *most),
            Period::Heights(it) => (1.max(*it.start())..=proven.height.min(*it.end()), usize::MAX),
        };
        let (now, lowest) = (proven.account.unwrap_or_default(), proven.height + 1);
        let mut anchors = anchors.to_vec();
        anchors.sort_by_key(|it| it.height);
        Self {
            address,
            proven,
            heights,
            most,
            next: Some(Cursor::block(lowest)),
            lowest,
            lines: Vec::new(),
            left_out: None,
            opening: None,
            anchors,
            checked: Some((Anchor { height: proven.height, account: now }, Vec::new())),
            complete_above: None,
            account: (now.balance.into(), now.nonce),
            doubt: 0,
        }
    }

    /// An account that is empty has never been paid, so nothing older needs to be searched.
    fn is_at_its_start(&self) -> bool {
        self.account == (0, 0) && self.doubt == 0
    }

    /// The first block of the lines, as far as that is known yet.
    fn first(&self) -> u64 {
        let last = self.lines.last().filter(|_| self.lines.len() == self.most);
        last.map_or(*self.heights.start(), |it| it.payment.height)
    }

    fn has_all_lines(&self) -> bool {
        self.lines.len() == self.most || self.has_passed(self.heights.start() - 1)
    }

    /// Whether all rows above this height have been taken.
    fn has_passed(&self, height: u64) -> bool {
        let next = self.next.unwrap_or(Cursor::block(self.lowest));
        (next.height, next.place.unwrap_or(0)) <= (height + 1, 0)
    }

    /// The least height for which that is so.
    fn taken_above(&self) -> u64 {
        match self.is_at_its_start() {
            true => 0,
            false => self.lowest - u64::from(self.has_passed(self.lowest - 1)),
        }
    }

    /// Whether it is better than nothing, if the nodes have no older block.
    fn is_of_use(&self) -> bool {
        self.has_all_lines() || self.most < usize::MAX && self.lowest <= self.proven.height
    }

    async fn run(
        &mut self,
        node: &Client,
        client: &mut VerifyingClient,
        turn: impl Fn() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let genesis = client.trust().genesis().clone();
        let (chain, fees, address) = (genesis.chain_id(), genesis.fees(), self.address);
        self.meet_anchors(chain).ok_or(VerifyError::History)?;
        while let Some(query) = self.query() {
            turn()?;
            let ask = || insist(|| node.account_payments(&address, query));
            let page = node.past(ErrorCode::Gone, ask).await?;
            if page.chain_id != *chain {
                return Err(Error::OtherChain(page.chain_id));
            }
            let mut proven = Vec::new();
            if let Some(proof) = &page.proof {
                let (_, state) = client.state(node, proof).await?;
                let all = page.receipts.iter().map(|it| payment_in(&state, it, fees));
                proven = all.collect::<Result<_, _>>()?;
            }
            // The newest come first, and so do those that need a receipt.
            let bare =
                page.payments.get(proven.len()).and_then(|it| client.trust().rules(it.height));
            let is_bare = bare.is_some_and(|it| it.protocol() >= 3);
            let taken = if is_bare { None } else { self.take(query, &page, &proven, fees) };
            taken.and_then(|()| self.meet_anchors(chain)).ok_or(VerifyError::History)?;
            // Only a chain that continues another begins with used nonces.
            if self.has_passed(0) && genesis.ancestors().is_empty() && self.account.1 > 0 {
                return Err(VerifyError::History.into());
            }
        }
        Ok(())
    }

    /// For the next page, unless the walk is over. Beyond the lines, it goes on only to reach an anchor.
    fn query(&self) -> Option<PaymentsQuery> {
        let is_reached = self.complete_above.is_some_and(|it| it < self.first());
        let anchor = self.anchors.iter().rfind(|it| it.height < self.first());
        let (floor, limit) = match self.has_all_lines() {
            true => {
                (anchor.filter(|_| self.checked.is_some() && !is_reached)?.height, MAX_PAYMENTS)
            }
            false => (self.heights.start() - 1, MAX_PAYMENTS.min(self.most - self.lines.len())),
        };
        (!self.heights.is_empty() && !self.is_at_its_start()).then(|| PaymentsQuery {
            after: Some(Cursor::block(floor)),
            before: self.next.or(Some(Cursor::block(self.lowest))),
            order: Some(Order::Newest),
            limit: Some(limit),
            own: false,
            proof: true,
        })
    }

    /// `proven` are the payments of the page's receipts.
    fn take(
        &mut self,
        query: PaymentsQuery,
        page: &AccountPayments,
        proven: &[Proven],
        fees: Fees,
    ) -> Option<()> {
        let (low, high) = query.positions(0).into_inner();
        let reached = query.next(page).map_or(low, |it| it.positions(0).end() + 1);
        let is_progress = page.next.is_none() || (low..=high).contains(&reached);
        (is_progress && page.payments.len() <= query.limit()).then_some(())?;
        let mut left = reached..=high;
        for (at, payment) in page.payments.iter().enumerate() {
            let position =
                payment.height.checked_mul(1 << 16)? | u64::from(payment.transfer.place?);
            left.contains(&position).then_some(())?;
            left = reached..=position - 1;
            let proven = proven.get(at);
            match proven {
                Some(it) => {
                    let transfer = FinalTransfer::new(&it.transfer, it.place, Some(it.fee));
                    let row =
                        AccountPayment { height: it.height, timestamp: it.timestamp, transfer };
                    (row == *payment && it.chain_id == page.chain_id).then_some(())?;
                    self.checked.iter_mut().for_each(|(_, rows)| rows.push(*it));
                }
                None => {
                    let FinalTransfer { fee, reference, .. } = payment.transfer;
                    let possible = [None, fees.cost(0, false), fees.cost(0, true)];
                    (possible.contains(&fee) && reference.is_none()).then_some(())?;
                    self.meet_anchors_from(&page.chain_id, payment.height)?;
                    self.checked = None;
                }
            }
            let (is_proven, balance) = (proven.is_some(), self.balance());
            let is_line = self.heights.contains(&payment.height) && self.lines.len() < self.most;
            self.undo(payment, fees)?;
            if is_line {
                self.lines.push(Line { payment: *payment, is_proven, balance });
            }
            if is_line || payment.height > *self.heights.end() {
                self.opening = Some(self.balance());
            } else {
                self.left_out.get_or_insert(payment.height);
            }
        }
        (self.next, self.lowest) = (page.next, reached >> 16);
        Some(())
    }

    /// Holds the rows so far against the anchors that they have reached.
    fn meet_anchors(&mut self, chain: &ChainId) -> Option<()> {
        if self.is_at_its_start() {
            self.anchors.insert(0, Anchor { height: 0, account: Account::default() });
        }
        self.meet_anchors_from(chain, self.taken_above())
    }

    /// The same for those from the height `least` up.
    fn meet_anchors_from(&mut self, chain: &ChainId, least: u64) -> Option<()> {
        let Some((closing, rows)) = &mut self.checked else { return Some(()) };
        while let Some(opening) = self.anchors.pop_if(|it| it.height >= least) {
            let above = rows.partition_point(|it| it.height > opening.height);
            let between = Vec::from_iter(rows.drain(..above).rev());
            is_complete(chain, &self.address, [opening, *closing], &between).then_some(())?;
            (*closing, self.complete_above) = (opening, Some(opening.height));
        }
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
        let (first, last) = (self.first(), *self.heights.end());
        let first = if self.is_at_its_start() { first } else { first.max(self.lowest) };
        let now = self.proven.account.unwrap_or_default().balance;
        let lines = self.lines.iter().rev().copied().collect();
        Statement {
            proven: self.proven,
            heights: first..=last,
            lines,
            opening: self.opening.unwrap_or(Some(now)).filter(|_| first <= last),
            is_cut_short,
            complete_above: self.complete_above.map(|it| it.max(self.left_out.unwrap_or(0))),
            listed_above: self.left_out.unwrap_or(self.taken_above()),
        }
    }
}

#[cfg(test)]
mod tests;
