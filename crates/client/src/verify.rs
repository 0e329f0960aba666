//! Checks an answer from the validators' signatures down to the account. No I/O.
//!
//! A verified answer is right for the height that it names. That it is recent is a separate
//! matter: a node can always show an old truth, and only a [poll](kestrel_ledger::Poll) rules that out.

use kestrel_ledger::{
    Account, Address, Block, Fees, FinalProof, Header, MAX_TRANSFERS, MalformedAccount, PollError,
    ProofError, Proven, ProvenBlock, ProvenReceipt, Receipt, ReceiptError, Trust, unix_ms,
};
use kestrel_trie::{Fragment, Hash, Key, Lookup, NodeId, Value};

use crate::{AccountAnswer, AccountProof, AccountsAnswer, BlockAnswer, Holding};

/// An account, or its absence, that a quorum of validators vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Verified {
    /// The final height.
    pub height: u64,
    /// That block's digest.
    pub block: kestrel_ledger::Digest,
    /// That block's time in Unix milliseconds, as its leader gave it. It may be up to an hour ahead.
    pub timestamp: u64,
    /// The state root at that height.
    pub state_root: Hash,
    /// `None` if there is no such account.
    pub account: Option<Account>,
    /// Whether that block is the last of the set that signed it.
    pub is_handover: bool,
}

impl Verified {
    /// How far the block's time is from this machine's clock, in seconds. A time in the future
    /// counts too: a faulty leader chose it, so it does not show that the answer is recent.
    pub fn seconds_from_now(&self) -> u64 {
        unix_ms().abs_diff(self.timestamp) / 1000
    }
}

/// Why an answer is not believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum VerifyError {
    #[error("it carries no proof")]
    NoProof,
    #[error("its block is not proven final: {0}")]
    Finality(#[from] ProofError),
    #[error("its path does not lead to the state root: {0}")]
    Path(#[from] kestrel_trie::VerifyError),
    #[error("its path does not reach this account")]
    OtherAccount,
    #[error(transparent)]
    Malformed(#[from] MalformedAccount),
    #[error(transparent)]
    Poll(#[from] PollError),
    #[error("its receipt proves no payment: {0}")]
    Receipt(#[from] ReceiptError),
    #[error("it says something other than its proof")]
    Contradiction,
    #[error("it holds another block than was asked for, or other transfers than that block's")]
    OtherBlock,
    #[error("no headers link the retired set's block to the newest set")]
    Unlinked,
    #[error("the set that signed it has retired, so only a `VerifyingClient` can prove it")]
    Retired,
    #[error("it rejects a transfer that is well signed and moves money")]
    FalseRejection,
    #[error("its block holds a transfer that its sender has not signed")]
    UnsignedRival,
    #[error("its payments do not fit the request, or the proven account")]
    History,
    #[error("it is for height {height}, and at least {least} was asked for")]
    TooOld { height: u64, least: u64 },
}

/// Checks every field of an answer about `address` against its proof. The newest set of `trust`
/// must have signed it, since retired keys can sign anything.
pub fn verify_account(
    trust: &Trust,
    address: &Address,
    answer: &AccountAnswer,
) -> Result<Verified, VerifyError> {
    Ok(verify_accounts(trust, &[*address], &answer.clone().into())?[0])
}

/// The same for an answer about many. The results are in the order of `addresses`.
pub fn verify_accounts(
    trust: &Trust,
    addresses: &[Address],
    answer: &AccountsAnswer,
) -> Result<Vec<Verified>, VerifyError> {
    let verified = accounts_by_own_set(trust, addresses, answer)?;
    check_in_office(trust, answer.height).map(|()| verified)
}

fn check_in_office(trust: &Trust, height: u64) -> Result<(), VerifyError> {
    let is_newest = trust.genesis().epochs().of(height) >= trust.latest().first_epoch();
    is_newest.then_some(()).ok_or(VerifyError::Retired)
}

/// The same on the word of the set of that height, retired or not.
pub(crate) fn accounts_by_own_set(
    trust: &Trust,
    addresses: &[Address],
    answer: &AccountsAnswer,
) -> Result<Vec<Verified>, VerifyError> {
    let (header, state) =
        state_by_own_set(trust, answer.proof.as_ref().ok_or(VerifyError::NoProof)?)?;
    let (height, timestamp, state_root) = (header.height, header.timestamp, header.state_root);
    let claimed = (answer.height, answer.state_root, answer.accounts.len());
    if claimed != (height, state_root, addresses.len()) {
        return Err(VerifyError::Contradiction);
    }
    let is_handover = trust.genesis().epochs().is_last(height) && !header.changes.is_empty();
    let block = header.digest();
    let verify = |(address, claimed): (&Address, &Holding)| {
        let account =
            value_at(&state, &address.key())?.as_ref().map(Account::from_value).transpose()?;
        let verified = Verified { height, block, timestamp, state_root, account, is_handover };
        (*claimed == account.into()).then_some(verified).ok_or(VerifyError::Contradiction)
    };
    addresses.iter().zip(&answer.accounts).map(verify).collect()
}

/// A final header, and a part of its state. It rests on the word of the set of that height, retired or not.
pub(crate) fn state_by_own_set(
    trust: &Trust,
    AccountProof { path, headers, certificate }: &AccountProof,
) -> Result<(Header, Fragment), VerifyError> {
    let finality =
        certificate.clone().map(|certificate| FinalProof { headers: headers.clone(), certificate });
    let header = match &finality {
        Some(finality) => trust.verify_final(finality)?,
        None => trust.genesis().block().header(),
    };
    Ok((header.clone(), Fragment::verify(path, NodeId::root(header.state_root))?))
}

/// `None` is a proven absence.
pub(crate) fn value_at(state: &Fragment, key: &Key) -> Result<Option<Value>, VerifyError> {
    match state.get(key) {
        Lookup::Present(value) => Ok(Some(value)),
        Lookup::Absent => Ok(None),
        Lookup::Missing => Err(VerifyError::OtherAccount),
    }
}

/// The payment that a receipt proves under a verified `state`.
pub(crate) fn payment_in(
    state: &Fragment,
    receipt: &Receipt,
    fees: Fees,
) -> Result<Proven, VerifyError> {
    Ok(receipt.verify(value_at(state, &receipt.key())?, fees)?)
}

/// Checks a receipt without any node. The newest set of `trust` must have signed its proof. That cannot show that
/// no other chain has since continued this one without the block, as [`crate::VerifyingClient::renew`] does.
pub fn verify_receipt(trust: &Trust, proven: &ProvenReceipt) -> Result<Proven, VerifyError> {
    let header = trust.verify_final(&proven.proof)?;
    check_in_office(trust, header.height)?;
    let state = Fragment::verify(&proven.path, NodeId::root(header.state_root))?;
    payment_in(&state, &proven.receipt, trust.genesis().fees())
}

/// Checks that this is the final block at `height`.
pub(crate) fn verify_proven(
    trust: &Trust,
    height: u64,
    proven: &ProvenBlock,
) -> Result<(), VerifyError> {
    let header = trust.verify_final(&proven.proof)?;
    let fits = header.height == height && header == proven.block.header();
    fits.then_some(()).ok_or(VerifyError::OtherBlock)
}

/// Checks that an answer holds the final block at `height`, with just its transfers. It fails if
/// `trust` knows that the set of that height has retired. For such a block, use [`crate::VerifyingClient::block`].
pub fn verify_block(
    trust: &Trust,
    height: u64,
    answer: &BlockAnswer,
) -> Result<Block, VerifyError> {
    let proof = answer.proof();
    let header = trust.verify_final(&proof)?;
    let fits = header.height == height && answer.transfers.len() <= MAX_TRANSFERS;
    let block = fits.then(|| Block::seal(header.clone(), answer.transfers.clone()));
    let block = block.filter(|block| block.header() == header).ok_or(VerifyError::OtherBlock)?;
    check_in_office(trust, height).map(|()| block)
}
