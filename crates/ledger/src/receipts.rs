//! Receipts, which prove one record of protocol 3 from a current state, and statements, which prove that none is missing.

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Read, ReadExt, Write};
use kestrel_trie::{Key, Value};

use crate::{
    Account, Address, ChainId, DecodeError, Digest, Fees, Group, Trailer, Transfer, block_key,
    bundles::{PAGE, block_value, page_hash, path_to, root_from},
    wire::{list_size, read_list, serde_as_hex, write_list},
};

/// A tree of 8,192 pages has so many levels.
const MAX_PATH: usize = 13;

/// The claim that a block holds a record. It is true if the state has the leaf that it leads to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The chain of the block, which may be one that the present chain continues.
    pub chain_id: ChainId,
    /// The block's height.
    pub height: u64,
    /// Its leader's clock, in Unix milliseconds.
    pub timestamp: u64,
    /// The records in its units.
    pub count: u16,
    /// The place of the record among those.
    pub place: u16,
    /// The trailer's byte for the page.
    pub bits: u8,
    /// The page that has the record.
    pub page: Vec<Transfer>,
    /// The siblings from that page up.
    pub path: Vec<Digest>,
}

/// A payment that a receipt has proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Proven {
    /// The chain of its block.
    pub chain_id: ChainId,
    /// That block's height.
    pub height: u64,
    /// Its place there.
    pub place: u16,
    /// The clock of that block's leader.
    pub timestamp: u64,
    /// With its terms or its signature.
    pub transfer: Transfer,
    /// What its sender paid on top.
    pub fee: u64,
}

/// Why a receipt proves no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ReceiptError {
    #[error("its page and its path do not fit its place")]
    Shape,
    #[error("the state has another leaf for its block, or none")]
    Leaf,
    #[error("it is for a note")]
    Note,
}

impl Receipt {
    /// For the record at `place`, from the `group` that has it and the hashes of all the block's `groups`.
    ///
    /// # Panics
    ///
    /// If `place` is not in that group.
    pub fn new(
        (chain_id, height, timestamp): (ChainId, u64, u64),
        count: u16,
        place: u16,
        group: Group<'_>,
        groups: Vec<Digest>,
    ) -> Self {
        assert_eq!(usize::from(place) / Group::SIZE, group.number);
        let at = usize::from(place) % Group::SIZE / PAGE;
        let page = group.records.chunks(PAGE).nth(at).expect("the place is in the group").into();
        let path = [path_to(group.page_hashes(), at), path_to(groups, group.number)].concat();
        Self { chain_id, height, timestamp, count, place, bits: group.bits[at], page, path }
    }

    /// For the record at `place` of a final block's whole `body`. Only a block with a trailer has receipts.
    pub fn of(chain_id: ChainId, height: u64, body: &[Transfer], place: u16) -> Option<Self> {
        let (records, Some(trailer)) = Trailer::split(body) else { return None };
        let groups = Vec::from_iter(Group::all(records, Some(&trailer)));
        let group =
            *records.get(usize::from(place)).and(groups.get(usize::from(place) / Group::SIZE))?;
        let (block, hashes) =
            ((chain_id, height, trailer.timestamp), groups.iter().map(Group::hash));
        Some(Self::new(block, records.len() as u16, place, group, hashes.collect()))
    }

    /// The key of its block's leaf.
    pub fn key(&self) -> Key {
        block_key(&self.chain_id, self.height)
    }

    /// Checks it against the `leaf` that a verified proof shows at [that key](Self::key). A chain has the same
    /// `fees` as those that it continues.
    pub fn verify(&self, leaf: Option<Value>, fees: Fees) -> Result<Proven, ReceiptError> {
        let Self { chain_id, height, timestamp, count, place, bits, .. } = *self;
        let (page, at) = (usize::from(place) / PAGE, usize::from(place) % PAGE);
        let transfer = *self.page.get(at).filter(|_| place < count).ok_or(ReceiptError::Shape)?;
        let (hash, pages) = (page_hash(page, bits, &self.page), usize::from(count).div_ceil(PAGE));
        let root = root_from(hash, page, pages, &self.path).ok_or(ReceiptError::Shape)?;
        if leaf != Some(block_value(timestamp, count, root)) {
            return Err(ReceiptError::Leaf);
        }
        if transfer.is_note() {
            return Err(ReceiptError::Note);
        }
        let fee = fees.of(&transfer, bits >> at & 1 == 1).ok_or(ReceiptError::Leaf)?;
        Ok(Proven { chain_id, height, place, timestamp, transfer, fee })
    }
}

impl Write for Receipt {
    fn write(&self, buf: &mut impl BufMut) {
        (self.chain_id, self.height, self.timestamp, self.count, self.place, self.bits).write(buf);
        write_list(&self.page, buf);
        write_list(&self.path, buf);
    }
}

impl EncodeSize for Receipt {
    fn encode_size(&self) -> usize {
        32 + 8 + 8 + 2 + 2 + 1 + list_size(&self.page) + list_size(&self.path)
    }
}

impl Read for Receipt {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        Ok(Self {
            chain_id: ChainId::read(buf)?,
            height: u64::read(buf)?,
            timestamp: u64::read(buf)?,
            count: u16::read(buf)?,
            place: u16::read(buf)?,
            bits: u8::read(buf)?,
            page: read_list(buf, PAGE)?,
            path: read_list(buf, MAX_PATH)?,
        })
    }
}

serde_as_hex!(Receipt);

/// The proven value of an account at a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// The height.
    pub height: u64,
    /// The default if it was absent.
    pub account: Account,
}

/// Whether `rows` are all the payments of `address` above one anchor and up to another, both of `chain`.
///
/// The nonces leave no room for a missing debit. Then the balance leaves none for a credit, which is at least 1.
pub fn is_complete(
    chain: &ChainId,
    address: &Address,
    [opening, closing]: [Anchor; 2],
    rows: &[Proven],
) -> bool {
    let belongs = |it: &Proven| {
        it.chain_id == *chain
            && (opening.height < it.height && it.height <= closing.height)
            && (it.transfer.from == *address || it.transfer.to == *address)
    };
    let debits = rows.iter().filter(|it| it.transfer.from == *address);
    let credits = rows.iter().filter(|it| it.transfer.to == *address);
    let paid: i128 =
        debits.clone().map(|it| i128::from(it.transfer.amount) + i128::from(it.fee)).sum();
    let got: i128 = credits.map(|it| i128::from(it.transfer.amount)).sum();
    let [old, new] = [opening.account, closing.account];
    opening.height <= closing.height
        && rows.iter().all(belongs)
        && rows.is_sorted_by(|one, next| (one.height, one.place) < (next.height, next.place))
        && debits.map(|it| it.transfer.nonce).eq(old.nonce..new.nonce)
        && got - paid == i128::from(new.balance) - i128::from(old.balance)
}
