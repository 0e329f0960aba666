//! The two formats of an accounts file. A genesis cannot be corrected, so whatever looks like a
//! mistake is refused.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::Address;

use super::{RECORD, split};
use crate::table::{self, Control, Tally};

/// Calls `each` with every address and its balance. The file's name says which format it has.
pub fn read(
    path: &Path,
    control: Control,
    mut each: impl FnMut(Address, u64) -> Result<()>,
) -> Result<()> {
    if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv")) {
        return table::amounts(path, "balance", control, |_, address, it| each(address, it));
    }
    let (file, mut tally) =
        (BufReader::with_capacity(1 << 20, File::open(path)?), Tally::default());
    control.expect_total()?;
    read_binary(file, |address, balance| {
        tally.add(balance);
        each(address, balance)
    })?;
    control.check(tally)
}

fn read_binary(
    mut file: impl BufRead,
    mut each: impl FnMut(Address, u64) -> Result<()>,
) -> Result<()> {
    let start = file.fill_buf()?;
    ensure!(
        !is_text(&start[..start.len().min(100 * RECORD)]),
        "it is text, and not 40-byte records: a file of `address,balance` lines must be named *.csv"
    );
    let mut record = [0; RECORD];
    while !file.fill_buf()?.is_empty() {
        file.read_exact(&mut record)
            .context("it is not whole records of 40 bytes (address, balance)")?;
        let (address, balance) = split(&record);
        each(Address(address), balance)?;
    }
    Ok(())
}

/// Whether the bytes are printable UTF-8, or UTF-16 as spreadsheets write it. Records are not: any
/// balance below 2^56 has a zero byte, and an address has many bytes that are not text.
fn is_text(bytes: &[u8]) -> bool {
    let is_printable = |it: &char| it.is_ascii_graphic() || it.is_ascii_whitespace();
    let utf16 = |units: &[u8], unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&Vec::from_iter(units.as_chunks().0.iter().copied().map(unit)))
    };
    let text = match bytes {
        [0xff, 0xfe, units @ ..] => utf16(units, u16::from_le_bytes),
        [0xfe, 0xff, units @ ..] => utf16(units, u16::from_be_bytes),
        _ => String::from_utf8_lossy(bytes).into_owned(),
    };
    // A few characters may be control codes, in an older encoding, or cut short.
    !text.contains('\0') && text.chars().filter(is_printable).count() * 5 > text.chars().count() * 4
}
