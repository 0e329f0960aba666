//! CSV files with a column of addresses, as spreadsheets save them and as people type them.
//!
//! Money moves by these files. Checksums guard their addresses, and a stated total their amounts.

mod amount;
mod cells;
mod rows;
#[cfg(test)]
mod tests;
mod text;
mod total;

use std::{cmp::Reverse, fs::File, io::Read, path::Path};

use amount::as_thousands;
pub use amount::number;
use anyhow::{Context, Result, anyhow, bail, ensure};
pub use cells::Cells;
use encoding_rs_io::DecodeReaderBytes;
use kestrel_ledger::{Address, AddressError};
use rows::{Row, Rows};
pub use text::{as_cell, check_cell, from_cell};
pub use total::{Control, Tally};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is sought in so many bytes.
const START: u64 = 1 << 16;
/// A word with so many letters and digits is taken for an address, even if it is mistyped.
const LONG_WORD: usize = 28;

/// The addresses of a table, or of a list with one on each line. They may be in either form.
pub fn addresses(path: &Path) -> Result<Vec<Address>> {
    let (mut all, mut tally) = (Vec::new(), Tally::default());
    read(path, None, &mut tally, |header, row, _| {
        if !header.is_total(row) {
            all.push(header.address(row, false)?);
        }
        Ok(())
    })?;
    tally.doubt.map_or(Ok(all), Err)
}

/// Calls `each` with every row's last line, its address, and its amount in the column `name`.
/// Act on no row until this has succeeded, since only the total shows that they are right.
pub fn amounts(
    path: &Path,
    name: &str,
    control: Control,
    mut each: impl FnMut(u64, Address, u64) -> Result<()>,
) -> Result<()> {
    amounts_with_cells(path, name, control, |line, address, amount, _| each(line, address, amount))
}

/// The same as [`amounts`], with the other cells of each row.
pub fn amounts_with_cells(
    path: &Path,
    name: &str,
    control: Control,
    mut each: impl FnMut(u64, Address, u64, Cells<'_>) -> Result<()>,
) -> Result<()> {
    let (mut tally, mut has_ended) = (Tally::default(), false);
    read(path, Some(name), &mut tally, |header, row, tally| {
        ensure!(!has_ended, "it follows the row `total`, which must be the last");
        has_ended = header.is_total(row);
        if has_ended {
            match header.total(row) {
                Ok(total) => tally.stated = Some(total),
                Err(cause) => tally.doubt = Some(cause.context(format!("line {}", row.line))),
            }
            return Ok(());
        }
        let (address, cell) = (header.address(row, control.is_binding)?, header.amount(row));
        let amount = number(cell).or_else(|unclear| {
            let Some(guess) = as_thousands(cell) else { return Err(unclear) };
            tally.doubt.get_or_insert(unclear.context(format!("line {}", row.line)));
            Ok(guess)
        })?;
        tally.add(amount);
        each(row.last_line(), address, amount, Cells { header, row })
    })?;
    control.check(tally)
}

/// Calls `each` with every row below the header. Empty rows and titles are passed over.
fn read(
    path: &Path,
    amount: Option<&str>,
    tally: &mut Tally,
    mut each: impl FnMut(&Header, &Row, &mut Tally) -> Result<()>,
) -> Result<()> {
    let (mut text, mut start) = (DecodeReaderBytes::new(File::open(path)?), Vec::new());
    text.by_ref().take(START).read_to_end(&mut start)?;
    let names = Vec::from_iter(["address"].into_iter().chain(amount)).join(",");
    let unnamed = || format!("its first line must name the columns, as in `{names}`");
    let delimiter = find_delimiter(&start, amount);
    let is_list = delimiter.is_none();
    ensure!(!is_list || amount.is_none(), unnamed());

    let mut rows = Rows::new(start.chain(text), delimiter.unwrap_or(b','));
    let mut header = is_list.then_some(Header {
        address: 0,
        is_hex: false,
        amount: None,
        width: 1,
        names: Vec::new(),
    });
    while let Some(row) = rows.next()? {
        ensure!(!is_list || row.width() == 1, "line {}: {}", row.line, unnamed());
        let look = header.as_ref().map_or_else(|| look_at_title(row), |it| it.look_at(row));
        let mut take = || {
            let Some(header) = &header else {
                return Header::of(row, amount).map(|it| header = it);
            };
            each(header, row, tally)
        };
        let line = || format!("line {}", row.line);
        match (take(), look) {
            // What is odd about the row is the cause, and the bad cell only its effect.
            (Err(_), Err(cause)) => return Err(cause).with_context(line),
            (Ok(()), Err(doubt)) => _ = tally.doubt.get_or_insert(doubt.context(line())),
            (taken, _) => taken.with_context(line)?,
        }
    }
    Ok(())
}

/// The one that gives the first header, and then the widest.
fn find_delimiter(start: &[u8], amount: Option<&str>) -> Option<u8> {
    let header = |delimiter: u8| {
        let mut rows = Rows::new(start, delimiter);
        loop {
            let row = rows.next().ok()??;
            if !matches!(Header::of(row, amount), Ok(None)) {
                return Some(((row.line, Reverse(row.width())), delimiter));
            }
        }
    };
    DELIMITERS.into_iter().filter_map(header).min_by_key(|it| it.0).map(|it| it.1)
}

fn look_at_title(row: &Row) -> Result<()> {
    ensure!(
        !row.lines().any(has_address),
        "a row is above the names of the columns, or a quotation mark among those takes it in"
    );
    Ok(())
}

/// The places of the columns that are read.
struct Header {
    address: usize,
    /// Whether that column is `address_hex`, by which a program says that it needs no checksum.
    is_hex: bool,
    amount: Option<usize>,
    width: usize,
    names: Vec<String>,
}

impl Header {
    /// `None` for a title.
    fn of(row: &Row, amount: Option<&str>) -> Result<Option<Self>> {
        let places = |name: &str| {
            Vec::from_iter((0..row.width()).filter(|it| row.cell(*it).eq_ignore_ascii_case(name)))
        };
        let is_hex = places("address").is_empty();
        let names = [if is_hex { "address_hex" } else { "address" }].into_iter().chain(amount);
        let columns = Vec::from_iter(names.map(|name| (name, places(name))));
        if columns.iter().any(|it| it.1.is_empty()) {
            return Ok(None);
        }
        if let Some((name, _)) = columns.iter().find(|it| it.1.len() > 1) {
            bail!("two columns are named `{name}`");
        }
        let (address, amount) = (columns[0].1[0], columns.get(1).map(|it| it.1[0]));
        let names = row.texts().collect();
        Ok(Some(Self { address, is_hex, amount, width: row.width(), names }))
    }

    fn address(&self, row: &Row, needs_checksum: bool) -> Result<Address> {
        let cell = row.cell(self.address);
        if self.is_hex || !needs_checksum {
            return Ok(cell.parse()?);
        }
        Address::from_checksummed(cell).map_err(|error| match error {
            AddressError::NoChecksum if Address::from_hex(cell).is_ok() => anyhow!(
                "{error}, since one wrong digit of hex loses the money. If a program wrote the file, name its column `address_hex`"
            ),
            _ => error.into(),
        })
    }

    fn amount<'a>(&self, row: &'a Row) -> &'a str {
        self.amount.map_or("", |place| row.cell(place))
    }

    /// Spreadsheets have the word in any column. A payment never passes for it, since that has an address.
    fn is_total(&self, row: &Row) -> bool {
        let says = |it| row.cell(it).trim_end_matches(':').eq_ignore_ascii_case("total");
        self.width > 1
            && (says(self.address)
                || row.cell(self.address).is_empty() && (0..row.width()).any(says))
    }

    /// A comma that cuts `1,000` and `2,000` cuts their total of `3,000` too, and leaves the sum right.
    fn total(&self, row: &Row) -> Result<u64> {
        let place = self.amount.unwrap_or_default();
        let joins = row.cell(place + 1).starts_with(char::is_numeric)
            || place > 0 && row.cell(place - 1).ends_with(char::is_numeric);
        ensure!(
            row.delimiter != b',' || !joins,
            "only a comma parts the total from another number: empty the cells beside it, or pass --total N"
        );
        number(self.amount(row))
    }

    /// Fails for a row that looks like a slip, although it may be sound.
    fn look_at(&self, row: &Row) -> Result<()> {
        if row.last_line() > row.line {
            let mut rows =
                (row.line..).zip(row.lines()).filter(|it| self.is_row(it.1, row.delimiter));
            if let Some((line, _)) = rows.nth(1) {
                bail!(
                    "a quotation mark is never closed on this line, and takes in line {line}, which looks like a row"
                );
            }
        }
        ensure!(row.is_closed(), "a quotation mark is never closed");
        let (has, wanted) = (row.width(), self.width);
        ensure!(has == wanted, "it has {has} fields, and the header has {wanted}");
        Ok(())
    }

    /// Whether a line looks like a row of its own, if its quotation marks are plain text.
    fn is_row(&self, line: &[u8], delimiter: u8) -> bool {
        let cells = Vec::from_iter(line.split(|it| *it == delimiter));
        let is_amount = |cell: &&[u8]| {
            !cell.starts_with(b" ")
                && cell.iter().any(u8::is_ascii_digit)
                && !cell.iter().any(u8::is_ascii_alphabetic)
        };
        let has_amount = self.amount.and_then(|it| cells.get(it)).is_some_and(is_amount);
        (has_address(line) && cells.len() >= self.width.min(2))
            || (has_amount && cells.len() >= self.width)
    }
}

fn has_address(line: &[u8]) -> bool {
    let mut words = line.split(|it| !it.is_ascii_alphanumeric());
    words.any(|word| {
        word.len() >= LONG_WORD
            && (word.iter().any(u8::is_ascii_digit) || word.iter().all(u8::is_ascii_hexdigit))
    })
}
