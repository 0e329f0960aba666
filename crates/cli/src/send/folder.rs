//! A key's folder of payments. Each payment, or payroll, is one file under its name.
//!
//! The files are spread over 256 folders by a hash of the name, and only a cancel lists them. So `send`
//! reads and writes the same few files among a million payments as among ten.

mod deadlines;
mod index;
mod lock;
mod newness;
mod record;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Part, Run};
use kestrel_ledger::{Address, ChainId, Checkpoint, Genesis, TransferId, Wire};
use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

pub use self::deadlines::Unsigned;
use super::files;

/// The path of a payment's file within the folder.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Place(String);

impl Place {
    /// Any text can be a name, so only the hash tells places apart. The rest is for people.
    fn of(name: &str, more: &[u8]) -> Self {
        let hash = hex::encode(&Sha256::digest([name.as_bytes(), b"\0", more].concat())[..16]);
        Self(format!("{}/{}.{hash}.json", &hash[..2], shown(name)))
    }
}

/// What a file's name has of a payment's.
fn shown(name: &str) -> String {
    let plain = |it: char| if it.is_ascii_alphanumeric() || ".-".contains(it) { it } else { '_' };
    name.chars().take(64).map(plain).collect()
}

/// All that is kept of a payment beside its transfers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Label {
    /// That of `--name`, the path of `--once` as it was typed, or else the ticket.
    pub name: String,
    pub is_named: bool,
    pub is_payroll: bool,
    /// Its file of `--once`, which has a copy.
    #[serde(serialize_with = "if_text")]
    pub file: Option<PathBuf>,
    /// When it was first seen to be paid, by this machine's clock or the chain's, whichever is later.
    pub paid_ms: Option<u64>,
    /// Whether that file may have yet to be made. Until this is saved as false, its command sends and prints nothing.
    #[serde(default)]
    pub is_unfiled: bool,
    /// Whether its command did not wait, and nobody has heard its outcome since.
    pub is_unheard: bool,
    /// Whether it was made with `--all`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_all: bool,
    /// A payroll's lines in its CSV file, as the first and the last of each stretch. `d595354a` saved none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<(u64, u64)>,
    #[serde(skip)]
    pub place: Place,
}

impl Label {
    pub fn with_lines(self, lines: &[u64]) -> Self {
        let stretches = lines.chunk_by(|line, next| line + 1 == *next);
        Self { lines: stretches.map(|it| (it[0], it[it.len() - 1])).collect(), ..self }
    }

    /// Each row's line as text, which is empty where that is not known.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let known = self.lines.iter().flat_map(|&(first, last)| first..=last);
        known.map(|it| it.to_string()).chain(std::iter::repeat(String::new()))
    }
}

fn if_text<S: Serializer>(path: &Option<PathBuf>, out: S) -> Result<S::Ok, S::Error> {
    path.as_deref().and_then(Path::to_str).serialize(out)
}

#[derive(Serialize, Deserialize)]
pub struct Entry<L = Label, R = Run> {
    #[serde(flatten)]
    pub label: L,
    pub payment: R,
}

/// The payment that was last sent on one chain. The next must come after it.
#[derive(Serialize, Deserialize)]
pub struct Last {
    pub place: Place,
    /// The validator set in office when it was signed, at that height.
    pub checkpoint: Option<Checkpoint>,
    pub height: u64,
    /// A height by which its nonces were used, if no block shows by what. No later command searches again.
    pub unproven_at: Option<u64>,
    /// The lowest nonce that was sent on that chain from this folder.
    pub first_nonce: Option<u64>,
}

pub struct Folder {
    pub path: PathBuf,
    /// Where `728ee5cb` and earlier releases kept the key's last payments.
    record: PathBuf,
    genesis: Genesis,
    /// The chain's time, as far as this command has seen it.
    pub chain_ms: Box<dyn Fn() -> u64 + Send + Sync>,
    turn: lock::Turn,
}

impl Folder {
    /// Waits until no other command pays with this key file or this folder. By default it is beside the key
    /// file. A chain shares it with those that it continues.
    pub fn open(key: &Path, record: Option<PathBuf>, genesis: &Genesis) -> Result<Self> {
        let chain = hex::encode(&genesis.first_chain_id().0[..4]);
        let key_file = fs::canonicalize(key).ok().filter(|it| it.is_file());
        let (record, stem) = match (record.map(files::resolve).transpose()?, &key_file) {
            (Some(record), _) => (record.clone(), record),
            (None, key) => {
                let key = key.as_ref().context(
                    "a key that comes through a pipe needs --record, and so does --signer",
                )?;
                let stem = key.with_added_extension(chain);
                (files::resolve(stem.with_added_extension("last-payment"))?, stem)
            }
        };
        let path = files::resolve(stem.with_added_extension("payments"))?;
        let turn =
            lock::Turn::take(key_file.as_deref(), &record.with_added_extension("lock"), &path)?;
        Ok(Self { path, record, genesis: genesis.clone(), chain_ms: Box::new(|| 0), turn })
    }

    pub fn read(&self, place: &Place) -> Result<Option<Entry>> {
        let entry: Option<Entry> = files::read(&self.path.join(&place.0))?;
        Ok(entry.map(|it| Entry { label: Label { place: place.clone(), ..it.label }, ..it }))
    }

    /// The payment that `--name` or a ticket names. Of several files of `--once` with one name, it is the one
    /// that pays these rows.
    pub fn find(&self, name: &str, rows: &[Part]) -> Result<Option<Entry>> {
        let first = self.read(&Place::of(name, &[]))?;
        if first.as_ref().is_some_and(|it| pays(&it.payment, rows)) {
            return Ok(first);
        }
        let at = |rows: &[Part]| self.read(&Place::of(name, &hash_of(rows)));
        Ok(at(rows)?.or(at(&without_terms(rows))?).or(first))
    }

    /// Every payment with this name. Files of `--once` in different folders can share one.
    pub fn all_named(&self, name: &str) -> Result<Vec<Entry>> {
        let (start, mut all) = (format!("{}.", shown(name)), Vec::new());
        for part in (0..=u8::MAX).map(|it| format!("{it:02x}")) {
            let part_path = self.path.join(&part);
            if !files::exists(&part_path)? {
                continue;
            }
            for file in fs::read_dir(&part_path)? {
                let file = file?.file_name();
                let Some(file) =
                    file.to_str().filter(|it| it.starts_with(&start) && it.ends_with(".json"))
                else {
                    continue;
                };
                all.extend(
                    self.read(&Place(format!("{part}/{file}")))?.filter(|it| it.label.name == name),
                );
            }
        }
        Ok(all)
    }

    /// A payment's own file in this folder.
    pub fn path_of(&self, label: &Label) -> PathBuf {
        self.path.join(&label.place.0)
    }

    /// The payment whose own file in this folder that is, if it is one.
    pub fn at_path(&self, file: &Path) -> Result<Option<Entry>> {
        let (Ok(file), Ok(folder)) = (file.canonicalize(), self.path.canonicalize()) else {
            return Ok(None);
        };
        let place =
            file.strip_prefix(folder).ok().and_then(Path::to_str).filter(|it| it.contains('/'));
        place.map_or(Ok(None), |it| self.read(&Place(it.into())))
    }

    /// A payment with these rows whose name may mean the same file as the path `typed`, since one of the two
    /// ends with the other. Paths that name different folders are different names.
    pub fn namesake(&self, typed: &str, rows: &[Part]) -> Result<Option<Entry>> {
        let shorter = typed.match_indices('/').map(|(at, _)| &typed[at + 1..]);
        for name in [typed].into_iter().chain(shorter) {
            if let Some(entry) = self.find(name, rows)?.filter(|it| pays(&it.payment, rows)) {
                return Ok(Some(entry));
            }
        }
        // A longer path can be found only among the recent payments.
        Ok(self
            .equal(rows, false)?
            .into_iter()
            .find(|it| Path::new(&it.label.name).ends_with(typed)))
    }

    /// Chooses the place of a payment, and returns what is there already, which can only be a copy of it.
    /// A name has more than one place, since files of `--once` in different folders can share it.
    pub fn place(&self, label: &mut Label, run: &Run) -> Result<Option<Entry>> {
        let all =
            [&[][..], &hash_of(&rows_of(run)), &ticket(run).0].map(|it| Place::of(&label.name, it));
        let mut free = None;
        for place in all {
            match self.read(&place)? {
                Some(held) if ticket(&held.payment) == ticket(run) => {
                    label.place = place;
                    return Ok(Some(held));
                }
                Some(_) => {}
                None => free = free.or(Some(place)),
            }
        }
        label.place = free.context("the key's folder of payments is damaged")?;
        Ok(None)
    }

    /// Saves a payment durably. A new one is listed first, so that no equal command can miss it.
    pub fn save(&self, label: &Label, run: &Run) -> Result<()> {
        if !files::exists(&self.path.join(&label.place.0))? {
            self.note_first_payment(run)?;
            self.list(label, run)?;
        }
        if !is_paid(run) {
            return self.write(&label.place.0, &Entry { label, payment: run });
        }
        // With 300 validators, their set would be most of the file.
        let mut payment = run.clone();
        payment.checkpoint = None;
        self.write(&label.place.0, &Entry { label, payment })
    }

    /// Saves a named payment that has ended under its ticket too, where a copy of its file with another name finds it.
    pub fn note_ending(&self, label: &Label, run: &Run) -> Result<()> {
        if !label.is_named || !run.is_signed_for_good() {
            return Ok(());
        }
        let (name, is_payroll) = (ticket(run).to_string(), label.is_payroll);
        let (place, label) =
            (Place::of(&name, &[]), Label { name, is_payroll, ..Label::default() });
        self.write(&place.0, &Entry { label, payment: run })
    }

    /// Takes back a payment that has not been sent, and that nobody has heard of.
    pub fn remove(&self, label: &Label) {
        // If that fails, an equal command is refused, which is safe.
        let _ = fs::remove_file(self.path.join(&label.place.0));
    }

    pub fn last(&self) -> Result<Option<Last>> {
        files::read(&self.path.join(last_of(self.genesis.chain_id())))
    }

    pub fn set_last(&self, label: &Label, run: &Run) -> Result<()> {
        let (place, checkpoint) = (label.place.clone(), run.checkpoint.clone());
        let height = run.rows().map(|it| it.unused_at).fold(0, u64::max);
        let name = last_of(&self.chain_of(run)?);
        let before = files::read::<Last>(&self.path.join(&name))?.and_then(|it| it.first_nonce);
        let nonces = run.rows().filter(|it| !it.is_paid()).map(|it| it.transfer.nonce);
        let first_nonce = nonces.chain(before).min();
        self.write(&name, &Last { place, checkpoint, height, unproven_at: None, first_nonce })
    }

    /// Gives a run of an earlier chain what this folder knows against its saved outcomes.
    pub fn tell_first_nonce(&self, run: &mut Run) -> Result<()> {
        if run.chain(&self.genesis) != Some(*self.genesis.chain_id()) {
            run.first_nonce_here = self.last()?.and_then(|it| it.first_nonce);
        }
        Ok(())
    }

    pub fn leave_unproven(&self, last: Last, height: u64) -> Result<()> {
        self.write(&last_of(self.genesis.chain_id()), &Last { unproven_at: Some(height), ..last })
    }

    fn chain_of(&self, run: &Run) -> Result<ChainId> {
        let chain = run.chain(&self.genesis);
        chain.with_context(|| format!("{} holds a payment of another chain", self.record.display()))
    }

    fn write(&self, name: &str, contents: &impl Serialize) -> Result<()> {
        let path = self.path.join(name);
        let write = || {
            self.turn.ensure_may_write()?;
            path.parent().filter(|it| *it != self.path).map_or(Ok(()), files::make_folder)?;
            files::replace(&path, contents)
        };
        write().context("see --record")
    }

    /// Fails unless these are that key's payments, on this chain or one that it continues.
    pub fn ensure_own(&self, run: &Run, key: &Address) -> Result<()> {
        ensure!(
            run.first.transfer.from == *key && run.chain(&self.genesis).is_some(),
            "{} holds another key's payment, or one of another chain",
            self.path.display()
        );
        Ok(())
    }
}

fn last_of(chain: &ChainId) -> String {
    format!("last.{}.json", hex::encode(&chain.0[..8]))
}

/// The same in any order.
fn hash_of(rows: &[Part]) -> [u8; 32] {
    let mut rows = rows.to_vec();
    rows.sort_unstable();
    let add = |hash: Sha256, Part { to, amount, reference, .. }| {
        let text = reference.map(|it| format!("{it}\n")).unwrap_or_default();
        hash.chain_update(to.0).chain_update(amount.to_be_bytes()).chain_update(text)
    };
    rows.into_iter().fold(Sha256::new(), add).finalize().into()
}

fn rows_of(run: &Run) -> Vec<Part> {
    run.parts().collect()
}

pub fn without_terms(rows: &[Part]) -> Vec<Part> {
    rows.iter().map(|it| Part::new(it.to, it.amount)).collect()
}

/// Whether it has these rows, in this order. A payroll from before protocol 3 has them without their terms.
pub fn pays(run: &Run, rows: &[Part]) -> bool {
    run.parts().eq(rows.iter().copied())
        || !run.rows().any(|it| it.is_bundle()) && run.parts().eq(without_terms(rows))
}

/// The name of a payment that its caller gave none. Unlike the id it covers the signature or the salt, so no equal
/// payment shares it. All copies and successors have the same.
pub fn ticket(run: &Run) -> TransferId {
    TransferId(Sha256::digest(run.first.signed_first().to_bytes()).into())
}

/// Whether all rows are saved as paid.
pub fn is_paid(run: &Run) -> bool {
    run.rows().all(|it| it.is_paid())
}
