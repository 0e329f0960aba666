//! Which saved payment a command means, and when a new one is refused as a possible second try.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use kestrel_client::{Part, Run};
use kestrel_ledger::{Address, TransferId, unix_ms};

use super::{
    files,
    folder::{Entry, Label, is_paid, pays, ticket},
    payer::Payer,
    verdict::{OtherRows, Repeat, Verdict},
};
use crate::params::EQUAL_PAYMENT_MS;

type Rows<'a> = &'a [Part];

impl Payer {
    /// The payment with this ticket, or id.
    pub fn resumed(&self, name: TransferId) -> Result<Entry> {
        self.folder.take_in_record(&self.key.address())?;
        let mut found = Vec::from_iter(self.folder.find(&name.to_string(), &[])?);
        if found.is_empty() {
            found = self.folder.with_id(&name)?;
        }
        if found.is_empty()
            && let Some(last) = self.folder.last()?
        {
            found.extend(self.folder.read(&last.place)?.filter(|it| it.payment.first.id() == name));
        }
        ensure!(found.len() < 2, Verdict::needs_ticket());
        let entry = found.pop().with_context(|| Verdict::unknown(&self.folder.path))?;
        self.folder.ensure_own(&entry.payment, &self.key.address())?;
        Ok(entry)
    }

    /// The payment that an earlier run has saved under this name, or in this file. The file comes first.
    /// With `is_path`, the name is only that file's path.
    pub fn saved(&self, label: &Label, is_path: bool, rows: Rows) -> Result<Option<Entry>> {
        let in_file = label.file.as_deref().map(files::load).transpose()?.flatten();
        // A paid file can be confirmed where nothing can be written.
        if !in_file.as_ref().is_some_and(is_paid) {
            self.folder.take_in_record(&self.key.address())?;
        }
        if let Some((file, payment)) = label.file.as_deref().zip(in_file) {
            if !is_path
                && let Some(Entry { payment: named, .. }) = self.folder.find(&label.name, rows)?
            {
                ensure!(ticket(&named) == ticket(&payment), OtherRows::of(&label.name, &named));
            }
            return self.with_its_copy(label.clone(), file, payment, rows).map(Some);
        }
        let found = match is_path {
            true => self.folder.namesake(&label.name, rows)?,
            false if label.is_named => self.folder.find(&label.name, rows)?,
            false => None,
        };
        let Some(mut entry) = found else { return Ok(None) };
        self.folder.ensure_own(&entry.payment, &self.key.address())?;
        ensure!(pays(&entry.payment, rows), OtherRows::of(&label.name, &entry.payment));
        // A script may have removed the file to use its path for the next payment.
        let is_second_try = entry.label.file == label.file && entry.label.is_unfiled;
        ensure!(!is_path || is_second_try, Repeat::of_name(&entry));
        if let Some(file) = &label.file {
            if !files::create(file, &entry.payment)? {
                return self.saved(label, is_path, rows);
            }
            entry.label.file = Some(file.clone());
        }
        Ok(Some(entry))
    }

    /// The amount of `--all`: that of the payment which is saved under this name or in this file, or else what is left
    /// once the key's last payment is settled. A payment that `has_terms` also pays for its seal.
    pub async fn whole_balance(
        &mut self,
        label: &Label,
        to: &Address,
        has_terms: bool,
    ) -> Result<u64> {
        if let Some(payment) = label.file.as_deref().map(files::load).transpose()?.flatten() {
            return Ok(payment.first.transfer.amount);
        }
        self.folder.take_in_record(&self.key.address())?;
        if label.is_named
            && let Some(saved) = self.folder.find(&label.name, &[])?
        {
            // Payments that share a path are told apart by their amounts, which a second try would not know.
            let first = saved.payment.first.transfer;
            ensure!(
                saved.label.is_all && first.to == *to,
                OtherRows::of(&label.name, &saved.payment)
            );
            return Ok(first.amount);
        }
        self.clear(None).await?;
        let seals = u64::from(has_terms || self.key.key().is_none());
        let amount = self.client.spendable(&self.key.address(), to).await?;
        let amount = amount.saturating_sub(seals * self.genesis.fees().transfer);
        ensure!(amount > 0, "the account holds nothing beyond the fees");
        Ok(amount)
    }

    /// Joins a file of `--once` with what the key's folder knows of it.
    pub fn with_its_copy(
        &self,
        mut label: Label,
        file: &Path,
        mut payment: Run,
        rows: Rows,
    ) -> Result<Entry> {
        let is_own = self.folder.ensure_own(&payment, &self.key.address()).is_ok();
        ensure!(is_own && pays(&payment, rows), OtherRows::of(&file.to_string_lossy(), &payment));
        files::sync_name(file)?;
        label.paid_ms = files::written_ms(file).filter(|_| is_paid(&payment));
        if let Some(held) = self.folder.place(&mut label, &payment)? {
            ensure!(held.label.is_all || !label.is_all, OtherRows::of(&label.name, &payment));
            payment.merge(held.payment, &self.genesis);
            label = Label { file: label.file, ..held.label };
        }
        // An earlier release's record may hold it under no name, and so does a cancel.
        if let Some(held) = self.folder.find(&ticket(&payment).to_string(), &[])? {
            if held.payment.is_signed_for_good() {
                payment.merge(held.payment, &self.genesis);
            } else {
                payment.learn(&held.payment);
            }
        }
        Ok(Entry { label, payment })
    }

    /// Fails if a new payment may be a second try at an earlier one. `repeats` is that of `--repeats`.
    pub async fn refuse_repeat(
        &mut self,
        label: &Label,
        repeats: Option<&str>,
        rows: Rows<'_>,
    ) -> Result<()> {
        if label.is_payroll {
            let Some(earlier) = self.folder.equal(rows, true)?.pop() else { return Ok(()) };
            let Label { name, file, .. } = &earlier.label;
            let is_named = |it: &str| {
                Path::new(name).ends_with(it) && !it.is_empty()
                    || files::resolve(it.into()).is_ok_and(|it| Some(it) == *file)
            };
            ensure!(repeats.is_some_and(is_named), Repeat::of_payroll(&earlier));
        } else if !label.is_named {
            for mut earlier in self.folder.equal(rows, false)? {
                self.see_through(&mut earlier).await?;
                if earlier
                    .label
                    .paid_ms
                    .is_some_and(|it| unix_ms().saturating_sub(it) >= EQUAL_PAYMENT_MS)
                {
                    // It shows the chain's time.
                    self.client.recent_account(&self.key.address(), 0).await?;
                }
                if self.folder.bars_an_equal_one(&earlier) {
                    let is_confirmed = self.client.confirm(&mut earlier.payment).await.is_ok();
                    bail!(Repeat::of_payment(&earlier, is_confirmed));
                }
            }
        }
        Ok(())
    }
}
