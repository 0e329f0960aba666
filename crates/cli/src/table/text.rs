//! References in cells. A spreadsheet would run one that begins like a formula, and change one that begins like a number.

use anyhow::{Result, ensure};
use kestrel_ledger::Reference;

/// A spreadsheet in English reads `TRUE` as a number, and `May 2027` as a day.
const WORDS: [&str; 14] = [
    "true", "false", "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov",
    "dec",
];

fn needs_mark(text: &str) -> bool {
    text.starts_with(|first: char| !first.is_ascii_alphabetic())
        || WORDS
            .iter()
            .any(|it| text.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it)))
}

/// It gets the apostrophe by which spreadsheets mark text, also after a semicolon, where many begin another cell.
pub fn as_cell(reference: Option<Reference>) -> String {
    let mark = |text| format!("{}{text}", if needs_mark(text) { "'" } else { "" });
    Vec::from_iter(reference.as_ref().map_or("", Reference::as_str).split(';').map(mark)).join(";")
}

/// Fails for what a spreadsheet writes in place of a reference. With an apostrophe before it, it is meant.
pub fn check_cell(cell: &str) -> Result<()> {
    let number = cell.replace(',', ".").replace('e', "E");
    let is_rounded = number.contains("E+") && number.parse::<f64>().is_ok();
    ensure!(!is_rounded, "a spreadsheet has rounded the reference to {cell}: put ' before it");
    let is_error = cell == "#N/A" || cell.starts_with('#') && cell.ends_with(['!', '?']);
    ensure!(
        !is_error && !cell.starts_with("=\""),
        "the reference {cell:?} is a spreadsheet's error or formula: write the text itself, with ' before it"
    );
    Ok(())
}

/// The inverse of [`as_cell`]. A cell needs no apostrophe.
pub fn from_cell(cell: &str) -> Result<Option<Reference>> {
    let parts =
        cell.split(';').map(|it| it.strip_prefix('\'').filter(|it| needs_mark(it)).unwrap_or(it));
    Ok(Some(Vec::from_iter(parts).join(";").parse()?).filter(|it| *it != Reference::NONE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_stays_text_and_comes_back_whole() {
        for text in [
            "=1+1", "+49", "-2", "@A1", "007", "2027-01", " =A1", "'a", "'", "1.2E+11", "May 2027",
            "TRUE",
        ] {
            let cell = as_cell(text.parse().ok());
            assert_eq!(cell, format!("'{text}"));
            assert_eq!(from_cell(&cell).unwrap(), text.parse().ok());
        }
        assert_eq!([as_cell("INV-17".parse().ok()), as_cell(None)], ["INV-17", ""]);
        for (text, cell) in [("a;=1+1", "a;'=1+1"), ("a;b;", "a;b;"), (";'@", ";''@")] {
            assert_eq!(as_cell(text.parse().ok()), cell);
            assert_eq!(from_cell(cell).unwrap(), text.parse().ok());
        }
        assert_eq!(from_cell("007").unwrap(), "007".parse().ok());
        assert!(from_cell("caf\u{e9}").is_err());
        for text in ["1.2E+11", "1,2E+11", "1.2e+17", "#N/A", "#REF!", "#NAME?", "=\"007\""] {
            assert!(check_cell(text).is_err(), "{text}");
            check_cell(&as_cell(text.parse().ok())).unwrap();
        }
        assert!(["#4711", "12e5", "Thanks!"].iter().all(|it| check_cell(it).is_ok()));
    }
}
