//! Finding payments by their rows, or by their id. The lists are split 256 ways, and forget what no command
//! can need, so they do not grow with the folder.

use anyhow::Result;
use kestrel_client::{Part, Run};
use kestrel_ledger::{TransferId, unix_ms};
use serde::{Deserialize, Serialize};

use super::{Entry, Folder, Label, Place, files, hash_of, is_paid, rows_of, without_terms};
use crate::params::{EQUAL_PAYMENT_MS, LISTED_ID_MS};

/// Where the lists are. A folder without it has never saved a payment.
pub const FOLDER: &str = "index";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    /// A single payment by its recipients, amounts and references, for as long as it bars an equal one.
    Payment,
    /// The newest payroll with these rows, whatever their references.
    Payroll,
    /// A payment without a name, by its id.
    Id,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    kind: Kind,
    #[serde(with = "hex")]
    key: [u8; 32],
    place: Place,
    listed_ms: u64,
}

impl Folder {
    /// Whether an equal payment without a name may be a second try at this one.
    pub fn bars_an_equal_one(&self, Entry { label, payment }: &Entry) -> bool {
        match payment.outcome() {
            Some(outcome) if outcome.paid => {
                let ancestor = || self.genesis.ancestor(&payment.chain(&self.genesis)?);
                // Either clock may be wrong, so the time is up only if both say so.
                let now = unix_ms().min((self.chain_ms)());
                label.paid_ms.is_none_or(|it| now < it.saturating_add(EQUAL_PAYMENT_MS))
                    || ancestor().is_some_and(|it| outcome.height > it.height)
            }
            Some(_) => !payment.keeps_loss(),
            None => true,
        }
    }

    /// The single payments with these rows that bar an equal one, or else the newest such payroll.
    pub fn equal(&self, rows: &[Part], is_payroll: bool) -> Result<Vec<Entry>> {
        let (kind, key) = key_of(rows, is_payroll);
        let mut found = self.listed(kind, &key)?;
        found.retain(|it| key_of(&rows_of(&it.payment), is_payroll).1 == key);
        found.retain(|it| is_payroll || self.bars_an_equal_one(it));
        Ok(found)
    }

    /// The payments without a name that were first signed with this id.
    pub fn with_id(&self, id: &TransferId) -> Result<Vec<Entry>> {
        self.listed(Kind::Id, &id.0)
    }

    fn listings(&self, key: &[u8; 32]) -> Result<Vec<Listing>> {
        Ok(files::read(&self.path.join(list_of(key)))?.unwrap_or_default())
    }

    fn listed(&self, kind: Kind, key: &[u8; 32]) -> Result<Vec<Entry>> {
        let own = self.listings(key)?.into_iter().filter(|it| (it.kind, it.key) == (kind, *key));
        own.filter_map(|it| self.read(&it.place).transpose()).collect()
    }

    pub(super) fn list(&self, label: &Label, run: &Run) -> Result<()> {
        let id = if run.first.is_bundle() { run.first.id() } else { run.first.signed_first().id() };
        let listing =
            |kind, key| Listing { kind, key, place: label.place.clone(), listed_ms: unix_ms() };
        let (kind, key) = key_of(&rows_of(run), label.is_payroll);
        // What is paid already is an earlier release's, and older than all that is listed.
        let is_old = is_paid(run);
        self.add(listing(kind, key), is_old)?;
        if label.is_named { Ok(()) } else { self.add(listing(Kind::Id, id.0), is_old) }
    }

    fn add(&self, new: Listing, is_old: bool) -> Result<()> {
        let (name, mut listings) = (list_of(&new.key), self.listings(&new.key)?);
        let is_equal = |it: &Listing| (it.kind, it.key) == (new.kind, new.key);
        listings.retain(|it| self.is_needed(it) && !(is_equal(it) && it.place == new.place));
        // Of equal payments that are paid, and of equal payrolls, only the last bars anything.
        let mut outdone = Vec::new();
        for listing in listings.iter().filter(|it| is_equal(it) && it.kind != Kind::Id) {
            let label = self.read(&listing.place)?.map(|it| it.label);
            let rank = label.and_then(|it| if it.is_payroll { Some(0) } else { it.paid_ms });
            outdone.extend(rank.map(|rank| (rank, listing.place.clone())));
        }
        outdone.sort_by_key(|it| it.0);
        outdone.pop();
        listings.retain(|it| !is_equal(it) || outdone.iter().all(|(_, place)| *place != it.place));
        listings.insert(if is_old { 0 } else { listings.len() }, new);
        self.write(&name, &listings)
    }

    fn is_needed(&self, listing: &Listing) -> bool {
        let age = unix_ms().saturating_sub(listing.listed_ms);
        match listing.kind {
            Kind::Payment if age > EQUAL_PAYMENT_MS => {
                // One that cannot be read must not hold up other payments.
                self.read(&listing.place)
                    .map_or(true, |it| it.is_some_and(|it| self.bars_an_equal_one(&it)))
            }
            Kind::Id => age <= LISTED_ID_MS,
            _ => true,
        }
    }
}

fn key_of(rows: &[Part], is_payroll: bool) -> (Kind, [u8; 32]) {
    if is_payroll {
        (Kind::Payroll, hash_of(&without_terms(rows)))
    } else {
        (Kind::Payment, hash_of(rows))
    }
}

fn list_of(key: &[u8; 32]) -> String {
    format!("{FOLDER}/{:02x}.json", key[0])
}
