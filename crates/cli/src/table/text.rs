//! References in cells. A spreadsheet would run one that begins like a formula, and change one that begins like a number.

use anyhow::{Result, ensure};
use kestrel_ledger::Reference;

fn needs_mark(text: &str) -> bool {
    text.starts_with(|first: char| !first.is_ascii_alphabetic())
}

/// Unless it begins with a letter, it gets the apostrophe by which spreadsheets mark text.
pub fn as_cell(reference: Option<Reference>) -> String {
    let text = reference.as_ref().map_or("", Reference::as_str);
    format!("{}{text}", if needs_mark(text) { "'" } else { "" })
}

/// The inverse. A cell needs no apostrophe, unless it looks like a long number that a spreadsheet has rounded.
pub fn from_cell(cell: &str) -> Result<Option<Reference>> {
    let is_rounded = cell.contains("E+") && cell.replace(',', ".").parse::<f64>().is_ok();
    ensure!(!is_rounded, "a spreadsheet has rounded the reference to {cell}: put ' before it");
    let text = cell.strip_prefix('\'').filter(|it| needs_mark(it)).unwrap_or(cell);
    Ok(Some(text.parse()?).filter(|it| *it != Reference::NONE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_stays_text_and_comes_back_whole() {
        for text in ["=1+1", "+49", "-2", "@A1", "007", "2027-01", " =A1", "'a", "'", "1.2E+11"] {
            let cell = as_cell(text.parse().ok());
            assert_eq!(cell, format!("'{text}"));
            assert_eq!(from_cell(&cell).unwrap(), text.parse().ok());
        }
        assert_eq!([as_cell("INV-17".parse().ok()), as_cell(None)], ["INV-17", ""]);
        assert_eq!(from_cell("007").unwrap(), "007".parse().ok());
        assert!(["1.2E+11", "1,2E+11", "caf\u{e9}"].iter().all(|it| from_cell(it).is_err()));
    }
}
