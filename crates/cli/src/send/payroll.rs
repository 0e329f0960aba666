//! The rows of `--csv`, and their results.

#[cfg(test)]
mod tests;

use std::{collections::HashSet, io, mem, path::Path};

use anyhow::{Context, Error, Result, anyhow, ensure};
use kestrel_client::{Part, Run};
use kestrel_ledger::MAX_ROWS;

use crate::table::{self, Cells};

/// What a command is to pay.
#[derive(Default)]
pub struct Rows {
    /// Each part's line in the file.
    pub lines: Vec<u64>,
    pub parts: Vec<Part>,
    /// The first fault in the columns `reference` and `split`. It counts only for a new run under protocol 3, since
    /// `728ee5cb` passed over those columns.
    pub flaw: Option<Error>,
}

/// Rows that are saved already were checked when they were signed, and need no total again.
pub fn read(path: &Path, total: Option<u64>, is_saved: bool) -> Result<Rows> {
    let (mut rows, mut splits) = (Rows::default(), Splits::default());
    let (control, unreadable) = (table::Control { total, is_binding: !is_saved }, || {
        format!("cannot take the payments from {}", path.display())
    });
    let read = table::amounts_with_cells(path, "amount", control, |line, to, amount, cells| {
        ensure!(amount > 0, "a payment of 0 moves nothing: leave it out");
        ensure!(!to.is_anyones(), "anyone can spend from {to}, without a key");
        let mut note = |flaw: Error| {
            rows.flaw
                .get_or_insert_with(|| flaw.context(format!("line {line}")).context(unreadable()));
        };
        // A row with a flaw keeps its terms, by which a run that an earlier build has saved is known.
        check_terms(&cells).unwrap_or_else(&mut note);
        let plain = Part::new(to, amount);
        let part = with_terms(plain, &cells, &mut splits).map_err(note).unwrap_or(plain);
        rows.lines.push(line);
        rows.parts.push(part);
        Ok(())
    });
    read.with_context(unreadable).map(|()| rows)
}

/// Rows that follow each other with the same text under `split` are paid together or not at all.
#[derive(Default)]
struct Splits {
    last: String,
    parts: usize,
    seen: HashSet<String>,
}

fn check_terms(cells: &Cells<'_>) -> Result<()> {
    cells.check("reference")?;
    cells.check("split")?;
    table::check_cell(&cells.get("reference"))
}

fn with_terms(part: Part, cells: &Cells<'_>, splits: &mut Splits) -> Result<Part> {
    let name = cells.get("split");
    let is_joined = mem::replace(&mut splits.last, name.clone()) == name && !name.is_empty();
    splits.parts = if is_joined { splits.parts + 1 } else { 1 };
    ensure!(splits.parts <= MAX_ROWS, "a split has at most {MAX_ROWS} rows");
    ensure!(
        is_joined || name.is_empty() || splits.seen.insert(name),
        "the rows of one split must follow each other"
    );
    Ok(Part { reference: table::from_cell(&cells.get("reference"))?, is_joined, ..part })
}

/// A row is `paid` in a verified block, proven `never` to be, or else `open`: it may be paid, and the same command
/// goes on with it.
pub fn print(
    lines: impl IntoIterator<Item: ToString>,
    saved: &Run,
    is_confirmed: bool,
) -> Result<()> {
    let mut out = csv::Writer::from_writer(io::stdout().lock());
    let (width, keeps_loss) = (
        6 + usize::from(saved.parts().any(|it| it.reference.is_some())),
        saved.is_signed_for_good(),
    );
    let print = || -> csv::Result<()> {
        out.write_record(
            &["line", "address", "amount", "result", "height", "id", "reference"][..width],
        )?;
        let parts = saved.rows().flat_map(|row| row.parts().map(move |part| (row, part)));
        for (line, (row, Part { to, amount, reference, .. })) in lines.into_iter().zip(parts) {
            let (result, height, id) = match row.outcome().filter(|_| is_confirmed) {
                Some(it) if it.paid => ("paid", it.height.to_string(), row.id().to_string()),
                Some(_) if keeps_loss => ("never", String::new(), String::new()),
                _ => ("open", String::new(), String::new()),
            };
            let cells = [
                line.to_string(),
                to.to_string(),
                amount.to_string(),
                result.into(),
                height,
                id,
                table::as_cell(reference),
            ];
            out.write_record(&cells[..width])?;
        }
        Ok(out.flush()?)
    };
    print().map_err(|error| anyhow!("cannot print: {error}"))
}
