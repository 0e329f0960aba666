//! The lab's own ledger: every account at every final height.
//!
//! It applies the rules by itself, not through the node's code, so that a bug there shows up here
//! as a difference.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use kestrel_client::AccountAnswer;
use kestrel_filler::Recipe;
use kestrel_ledger::{Account, Digest, Fees, Population, fees_key};
use kestrel_trie::{Fragment, Hash, Key, Leaf, Position, Value, stream};
use rayon::prelude::*;

use crate::accounts::{address_of, signers_of};
use crate::record::{Batch, Block, Bundle, Included, Number, Payment, Serial, Time};
use crate::scenario::{Node, Scenario};

/// Up to this size the lab keeps the whole trie too, and checks every block's root.
const MAX_ACCOUNTS_IN_TRIE: u64 = 200_000;

pub struct Replay {
    population: Population,
    fees: Fees,
    /// Each changed account's states, by the height from which they hold.
    history: HashMap<Number, Vec<(u64, Account)>>,
    trie: Option<Fragment>,
    /// The leaves of the blocks with a trailer, and the fees in those.
    leaves: Vec<Leaf>,
    burned: u64,
    /// Hollow nodes keep the first state, and answer from it.
    is_hollow: bool,
    /// From height 1 on.
    blocks: Vec<Applied>,
    genesis_root: Option<Hash>,
    batches: BTreeMap<Serial, Sent>,
}

/// A block that has been replayed.
pub struct Applied {
    pub hash: Digest,
    pub state_root: Hash,
    pub transfers: usize,
}

struct Sent {
    due: Time,
    batch: Batch,
    /// The height that took each transfer.
    heights: Vec<Option<u64>>,
    /// The first node to which each was offered since that node last started, and the height then.
    offers: Vec<Option<(u16, u32)>>,
    /// When the last of those offers was made.
    offered: Option<Time>,
}

impl Sent {
    fn is_flawed(&self, index: usize) -> bool {
        self.batch.flaws.iter().any(|(flawed, _)| *flawed == index)
    }

    fn bundle_with(&self, index: usize) -> Option<Bundle> {
        let bundles = &self.batch.bundles;
        let before = bundles[..bundles.partition_point(|it| it.0 <= index)].last();
        before.copied().filter(|Bundle(first, rows, _)| index < first + rows)
    }
}

impl Replay {
    pub fn new(
        population: Population,
        fees: Fees,
        genesis_root: Option<Hash>,
        scenario: &Scenario,
    ) -> Self {
        let is_hollow = scenario.model.is_some();
        let knows_all = !is_hollow && scenario.network.computed_accounts() == 0;
        let trie = (knows_all && population.accounts <= MAX_ACCOUNTS_IN_TRIE).then(|| {
            let leaves: Vec<_> = (0..population.accounts).map(|n| population.leaf(n)).collect();
            Fragment::from_leaves(Position::ROOT, &leaves).expect("the root covers every key")
        });
        let (history, blocks, batches, leaves, burned) = Default::default();
        Self {
            population,
            fees,
            history,
            trie,
            leaves,
            burned,
            is_hollow,
            blocks,
            genesis_root,
            batches,
        }
    }

    pub fn height(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn block(&self, height: u64) -> Option<&Applied> {
        self.blocks.get(height.checked_sub(1)? as usize)
    }

    pub fn root(&self, height: u64) -> Option<Hash> {
        if height == 0 { self.genesis_root } else { Some(self.block(height)?.state_root) }
    }

    /// The account as block `height` left it, if it existed by then.
    pub fn account(&self, number: Number, height: u64) -> Option<Account> {
        let states = self.history.get(&number).map_or(&[][..], Vec::as_slice);
        let held = states[..states.partition_point(|(from, _)| *from <= height)].last();
        let original = Account { balance: self.population.balance, nonce: 0 };
        held.map(|(_, account)| *account)
            .or((number < self.population.accounts).then_some(original))
    }

    /// Whether the answer is right for the height that it names, which must have been replayed.
    pub fn agrees(&self, number: Number, answer: &AccountAnswer) -> bool {
        let height = answer.height;
        let account = self.account(number, if self.is_hollow { 0 } else { height });
        let right = |root| AccountAnswer::new(height, root, account);
        // Proofs are left to the checker.
        let said = AccountAnswer { proof: None, ..answer.clone() };
        self.root(height).is_some_and(|root| said == right(root))
    }

    /// When each valid transfer was due, and the height that took it.
    pub fn transfers(&self) -> impl Iterator<Item = (Time, Option<u64>)> {
        self.batches.values().flat_map(|sent| {
            let valid =
                sent.heights.iter().enumerate().filter(|(index, _)| !sent.is_flawed(*index));
            valid.map(|(_, height)| (sent.due, *height))
        })
    }

    /// Whether the lab made this transfer without a flaw.
    pub fn is_valid(&self, serial: Serial) -> bool {
        let batch = self.batches.range(..=serial).next_back();
        batch.is_some_and(|(first, sent)| !sent.is_flawed((serial - first) as usize))
    }

    /// Notes transfers that the lab made, which blocks may now hold.
    pub fn sent(&mut self, due: Time, batch: Batch) {
        let heights = vec![None; batch.transfers.len()];
        let offers = vec![None; batch.transfers.len()];
        self.batches.insert(batch.first, Sent { due, batch, heights, offers, offered: None });
    }

    /// Notes that `node` has accepted a transfer or had no room for it, at `time` and the final height `head`.
    pub fn offered(&mut self, serial: Serial, node: Node, time: Time, head: u64) {
        let Some((first, sent)) = self.batches.range_mut(..=serial).next_back() else { return };
        if let Some(offer @ None) = sent.offers.get_mut((serial - first) as usize) {
            *offer = Some((node as u16, head as u32));
            sent.offered = Some(time);
        }
    }

    /// When each batch was due, and when the lab had brought it to a node.
    pub fn deliveries(&self) -> impl Iterator<Item = (Time, Option<Time>)> {
        self.batches.values().map(|sent| (sent.due, sent.offered))
    }

    /// Nodes that are killed forget what is not final.
    pub fn forget_offers(&mut self, nodes: &[Node]) {
        for Sent { offers, heights, .. } in self.batches.values_mut() {
            for (offer, height) in offers.iter_mut().zip(heights) {
                offer.take_if(|(node, _)| height.is_none() && nodes.contains(&Node::from(*node)));
            }
        }
    }

    /// Each valid transfer's sender, and the heights at which it was offered and taken. A sender's come by nonce.
    pub fn offers(&self) -> impl Iterator<Item = (Number, Option<u64>, Option<u64>)> {
        self.batches.values().flat_map(|sent| {
            (0..sent.offers.len()).filter(|index| !sent.is_flawed(*index)).map(|index| {
                let offered = sent.offers[index].map(|(_, head)| head.into());
                (sent.batch.transfers[index].0, offered, sent.heights[index])
            })
        })
    }

    /// Applies the next block as far as it can be, and returns the first thing wrong with it.
    pub fn apply(&mut self, block: &Block, transfers: &[Included]) -> Result<(), String> {
        let height = self.height() + 1;
        if block.height != height {
            return Err(format!("came where block {height} was asked for"));
        }
        let follows = self.blocks.last().is_none_or(|parent| parent.hash == block.parent);
        let (hash, state_root) = (block.hash, block.state_root);
        self.blocks.push(Applied { hash, state_root, transfers: transfers.len() });

        let mut verdict = if follows { Ok(()) } else { Err("has the wrong parent".to_owned()) };
        let mut touched = Vec::new();
        for (place, transfer) in transfers.iter().enumerate() {
            let taken = self.take(transfer, &transfers[place + 1..], height);
            match taken.and_then(|(payment, seals)| self.pay(payment, seals, height)) {
                Ok((accounts, fee)) => {
                    touched.extend(accounts);
                    self.burned += if block.leaf.is_some() { fee } else { 0 };
                }
                Err(why) => {
                    verdict = verdict.and(Err(format!("has transfer {place}, which {why}")))
                }
            }
        }
        let value = |it: Digest| Value::new(&it.0).expect("a hash fits a value");
        self.leaves.extend(block.leaf.map(|[key, it]| Leaf { key: Key(key.0), value: value(it) }));
        verdict.and(self.check_root(&touched, block))
    }

    /// Marks a transfer as held by this block, so that no other can hold it. Returns the seals that it pays for.
    fn take(
        &mut self,
        transfer: &Included,
        later: &[Included],
        height: u64,
    ) -> Result<(Payment, u64), &'static str> {
        const UNKNOWN: &str = "the lab did not send, or an earlier block took";
        let Included::Ours(serial) = transfer else { return Err(UNKNOWN) };
        let (first, sent) = self.batches.range_mut(..=serial).next_back().ok_or(UNKNOWN)?;
        let index = (serial - first) as usize;
        let taken = sent.heights.get_mut(index).filter(|taken| taken.is_none()).ok_or(UNKNOWN)?;
        *taken = Some(height);
        let payment = sent.batch.transfers[index];
        let seals = match sent.bundle_with(index) {
            _ if sent.is_flawed(index) => return Err("is invalid"),
            Some(Bundle(first, rows, _)) if index + 1 == first + rows => {
                let size = |(threshold, keys): (u8, Range<_>)| {
                    5 + 32 * keys.count() as u64 + 64 * u64::from(threshold)
                };
                signers_of(payment.0).map_or(1, |it| size(it).div_ceil(64))
            }
            Some(_) if !matches!(later, [Included::Ours(next), ..] if *next == serial + 1) => {
                return Err("lacks the rest of its bundle");
            }
            _ => 0,
        };
        Ok((payment, seals))
    }

    fn pay(
        &mut self,
        payment: Payment,
        seals: u64,
        height: u64,
    ) -> Result<([Number; 2], u64), &'static str> {
        let Payment(from, to, amount, nonce) = payment;
        let sender = self.account(from, height).unwrap_or_default();
        if nonce != sender.nonce {
            return Err("has the wrong nonce");
        }
        let making = if self.account(to, height).is_some() { 0 } else { self.fees.account };
        let fee = self.fees.transfer * (1 + seals) + making;
        let mut charges = [amount, fee].into_iter();
        let balance = charges.try_fold(sender.balance, u64::checked_sub).ok_or("overdraws")?;
        self.set(from, height, Account { balance, nonce: nonce + 1 });
        let receiver = self.account(to, height).unwrap_or_default();
        self.set(to, height, Account { balance: receiver.balance + amount, ..receiver });
        Ok(([from, to], fee))
    }

    fn set(&mut self, number: Number, height: u64, account: Account) {
        let states = self.history.entry(number).or_insert_with(|| Vec::with_capacity(1));
        states.pop_if(|(from, _)| *from == height);
        states.push((height, account));
    }

    /// The account as the newest block left it.
    fn leaf(&self, number: Number) -> Leaf {
        let value = self.account(number, self.height()).unwrap_or_default().to_value();
        Leaf { key: address_of(&self.population, number).key(), value }
    }

    /// The leaves of the `newest` blocks with a trailer, and that of the fees.
    fn other_leaves(&self, newest: usize) -> impl Iterator<Item = Leaf> {
        let value = Account { balance: self.burned, nonce: 0 }.to_value();
        let fees = self.leaves.first().map(|_| Leaf { key: fees_key(), value });
        self.leaves.iter().rev().take(newest).copied().chain(fees)
    }

    /// Hashes the whole of the newest state, in which about `computed` accounts are the filler's.
    pub fn hash_state(&self, computed: u64) -> Hash {
        let people = &self.population;
        let made = self.history.par_iter().map(|(it, _)| *it).filter(|it| *it >= people.accounts);
        let numbers = (0..people.accounts).into_par_iter().chain(made);
        let mut keys: Vec<_> = numbers.map(|number| address_of(people, number).key()).collect();
        keys.extend(self.other_leaves(usize::MAX).map(|it| it.key));
        keys.par_sort_unstable();
        let mut changed: Vec<_> = self.history.par_iter().map(|(it, _)| self.leaf(*it)).collect();
        changed.extend(self.other_leaves(usize::MAX));
        changed.par_sort_unstable_by_key(|leaf| leaf.key);
        let mut changed = changed.into_iter().peekable();
        let (seed, value) = (people.filler_seed(), people.leaf(0).value);
        let leaves = Recipe { seed, random: computed, value }.all_leaves(&keys);
        let newest = leaves.map(|old| changed.next_if(|new| new.key == old.key).unwrap_or(old));
        stream::root(newest).expect("the keys are sorted")
    }

    fn check_root(&mut self, touched: &[Number], block: &Block) -> Result<(), String> {
        let Some(mut trie) = self.trie.take() else { return Ok(()) };
        if !touched.is_empty() {
            let leaves: Vec<_> = touched
                .iter()
                .map(|number| self.leaf(*number))
                .chain(self.other_leaves(1))
                .collect();
            trie = trie.updated(&leaves).expect("the whole trie has no holes");
        }
        let right = trie.hash() == block.state_root;
        self.trie = Some(trie);
        if right { Ok(()) } else { Err("names the wrong state root".to_owned()) }
    }
}
