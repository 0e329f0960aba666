//! The rows of `--csv`, and their results.

use std::{io, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_client::Run;
use kestrel_ledger::{Address, Transfer};

use crate::table;

/// Each row's line, and its recipient and amount.
pub type Rows = (Vec<u64>, Vec<(Address, u64)>);

/// Rows that are saved already were checked when they were signed, and need no total again.
pub fn read(path: &Path, total: Option<u64>, is_saved: bool) -> Result<Rows> {
    let (mut lines, mut rows) = Rows::default();
    let control = table::Control { total, is_binding: !is_saved };
    let read = table::amounts(path, "amount", control, |line, to, amount| {
        ensure!(amount > 0, "a payment of 0 moves nothing: leave it out");
        ensure!(!to.is_anyones(), "anyone can spend from {to}, without a key");
        lines.push(line);
        rows.push((to, amount));
        Ok(())
    });
    read.with_context(|| format!("cannot take the payments from {}", path.display()))?;
    Ok((lines, rows))
}

/// A row is `paid` in a verified block, or else `open`: it may be paid, and the same command goes on with it.
pub fn print(lines: &[u64], saved: &Run, is_confirmed: bool) -> Result<()> {
    let mut out = csv::Writer::from_writer(io::stdout().lock());
    let mut print = || -> csv::Result<()> {
        out.write_record(["line", "address", "amount", "result", "height", "id"])?;
        for (line, row) in lines.iter().zip(saved.rows()) {
            let Transfer { to, amount, .. } = row.transfer;
            let paid = row.outcome().filter(|it| it.paid && is_confirmed);
            let result = if paid.is_some() { "paid" } else { "open" };
            let (height, id) = paid.map(|it| (it.height, row.transfer.id().to_string())).unzip();
            out.serialize((line, to.to_string(), amount, result, height, id))?;
        }
        Ok(out.flush()?)
    };
    print().map_err(|error| anyhow!("cannot print: {error}"))
}
