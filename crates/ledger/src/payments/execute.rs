//! Applies transfers to a piece of the state. The same code runs on a full node and on one that
//! holds only this block's witness: an account behind a stub is missing, never absent.

use kestrel_trie::{Holes, Key, Leaf, Lookup, Paths, Update, side_by_side, threads_for};

use crate::{Account, MalformedAccount, Rejection, Rules, Transfer};

/// Hashing the addresses of so many transfers takes about as long as one key's path does.
const TRANSFERS_A_PATH: usize = 4;

/// Why no new root was computed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecuteError {
    /// Nothing is known about the transfers: fetch these subtrees and try again.
    #[error(transparent)]
    Missing(#[from] Holes),
    /// No block with these transfers can follow this state.
    #[error("transfer {index} does not apply: {reason}")]
    Invalid {
        /// The first that does not apply.
        index: usize,
        /// Why.
        reason: Rejection,
    },
    /// The block's trailer is wrong on whether a transfer made an account.
    #[error("the trailer has the wrong bit for transfer {index}")]
    WrongBit {
        /// The first.
        index: usize,
    },
    /// The body fails [`Rules::check`].
    #[error("the body is malformed")]
    Form,
    /// The state is not a ledger's.
    #[error(transparent)]
    Malformed(#[from] MalformedAccount),
}

/// The keys of the accounts that `transfers` read and write, ascending and distinct.
pub fn keys(transfers: &[Transfer]) -> Vec<Key> {
    Touched::by(transfers).keys
}

/// Applies plain `transfers` to their accounts, in order. Their signatures are not checked here.
pub fn execute(
    before: impl Into<Paths>,
    transfers: &[Transfer],
    rules: Rules,
) -> Result<Update, ExecuteError> {
    execute_touching(before.into(), transfers, &Touched::by(transfers), rules)
}

/// The same, given the accounts that they touch.
pub(crate) fn execute_touching(
    before: Paths,
    transfers: &[Transfer],
    Touched { keys, places }: &Touched,
    rules: Rules,
) -> Result<Update, ExecuteError> {
    transfers.iter().all(Transfer::is_plain).then_some(()).ok_or(ExecuteError::Form)?;
    let mut accounts = Vec::with_capacity(keys.len());
    for found in before.get_many(keys) {
        accounts.push(match found {
            Lookup::Present(value) => Some(Account::from_value(&value)?),
            Lookup::Absent => None,
            Lookup::Missing => return Err(Holes(before.holes(keys)).into()),
        });
    }

    for (index, (transfer, places)) in transfers.iter().zip(places).enumerate() {
        let invalid = |reason| ExecuteError::Invalid { index, reason };
        rules.apply(transfer, &mut accounts, *places).map_err(invalid)?;
    }

    let leaf = |(key, account): (Key, Option<Account>)| Leaf {
        key,
        value: account.expect("a transfer that applies leaves both of its accounts").to_value(),
    };
    let leaves: Vec<Leaf> = keys.iter().copied().zip(accounts).map(leaf).collect();
    Ok(Update::new(before, &leaves)?)
}

/// One sort gives the trie its keys in order, and each transfer direct access to its accounts.
pub struct Touched {
    /// Ascending and distinct.
    pub keys: Vec<Key>,
    /// For each record that is no note, where its sender and its recipient stand in `keys`.
    pub places: Vec<[usize; 2]>,
}

impl Touched {
    /// The accounts that `transfers` name.
    pub fn by(transfers: &[Transfer]) -> Self {
        let hash = |part: &[Transfer]| {
            let mut keys = Vec::with_capacity(part.len());
            keys.extend(part.iter().filter(|it| !it.is_note()).map(Transfer::keys));
            keys
        };
        let length = transfers.len().div_ceil(threads_for(transfers.len() / TRANSFERS_A_PATH));
        let named = side_by_side(transfers.chunks(length.max(1)), hash).concat().into_flattened();
        // Numbers are sorted three times as fast as keys. Each has a key's start, and then its place.
        let place_bits = usize::BITS - named.len().leading_zeros();
        let start = |key: &Key| u64::from_be_bytes(key.0.as_chunks().0[0]) >> place_bits;
        let place = |number: &u64| (number % (1 << place_bits)) as usize;
        let mut uses =
            Vec::from_iter(named.iter().zip(0..).map(|(key, at)| start(key) << place_bits | at));
        uses.sort_unstable();
        for alike in uses.chunk_by_mut(|a, b| a >> place_bits == b >> place_bits) {
            alike.sort_unstable_by_key(|number| &named[place(number)]);
        }

        let mut keys = Vec::with_capacity(uses.len());
        let mut places = vec![[0; 2]; named.len() / 2];
        for at in uses.iter().map(place) {
            if keys.last() != Some(&named[at]) {
                keys.push(named[at]);
            }
            places.as_flattened_mut()[at] = keys.len() - 1;
        }
        Self { keys, places }
    }
}
