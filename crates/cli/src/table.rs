//! CSV files with a column of addresses, as spreadsheets save them and as people type them.
//!
//! Money moves by these files, so a row is either read as it was meant or refused with its line.

mod amount;
mod commas;
mod rows;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, fs::File, io::Read, path::Path};

pub use amount::number;
use anyhow::{Context, Result, bail, ensure};
use commas::Commas;
use encoding_rs_io::DecodeReaderBytes;
use kestrel_ledger::Address;
use rows::{Row, Rows};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is sought in so many bytes.
const START: u64 = 1 << 16;
/// A word with so many letters and digits is taken for an address, even if it is mistyped.
const LONG_WORD: usize = 28;

/// The column `address` of a table, or else the addresses of a list with one on each line.
pub fn addresses(path: &Path) -> Result<Vec<Address>> {
    let mut all = Vec::new();
    read(path, ["address"], |_, [it]| Ok(it.parse().map(|it| all.push(it))?))?;
    Ok(all)
}

/// Calls `each` with every row's last line and its fields in the columns `names`: that of the
/// addresses, then any of amounts. Other columns, empty rows and titles above the header are passed
/// over. Act on no row until this has succeeded, since a later one may put it in doubt.
pub fn read<const N: usize>(
    path: &Path,
    names: [&str; N],
    mut each: impl FnMut(u64, [&str; N]) -> Result<()>,
) -> Result<()> {
    let (mut text, mut start) = (DecodeReaderBytes::new(File::open(path)?), Vec::new());
    text.by_ref().take(START).read_to_end(&mut start)?;
    let unnamed = || format!("its first line must name the columns, as in `{}`", names.join(","));
    let delimiter = find_delimiter(&start, &names);
    let is_list = delimiter.is_none();
    ensure!(!is_list || N == 1, unnamed());

    let mut rows = Rows::new(start.chain(text), delimiter.unwrap_or(b','));
    let (mut header, mut commas) = (is_list.then_some(Header { columns: [0; N], width: 1 }), None);
    while let Some(row) = rows.next()? {
        let mut take = || {
            let Some(header) = &header else {
                header = Header::of(row, names)?;
                commas = header.as_ref().and_then(|it| Commas::under(row, &it.columns));
                return Ok(());
            };
            ensure!(!is_list || row.width() == 1, unnamed());
            let fields = header.fields(row)?;
            commas.iter_mut().for_each(|it| it.note(row));
            each(row.last_line(), fields)
        };
        take().with_context(|| format!("line {}", row.line))?;
    }
    commas.map_or(Ok(()), Commas::conclude)
}

/// The one that gives the first header, and then the widest.
fn find_delimiter(start: &[u8], names: &[&str]) -> Option<u8> {
    let header = |delimiter: u8| {
        let mut rows = Rows::new(start, delimiter);
        loop {
            let row = rows.next().ok()??;
            if names.iter().all(|name| places(row, name).next().is_some()) {
                return Some(((row.line, Reverse(row.width())), delimiter));
            }
        }
    };
    DELIMITERS.into_iter().filter_map(header).min_by_key(|it| it.0).map(|it| it.1)
}

fn places(row: &Row, name: &str) -> impl Iterator<Item = usize> {
    (0..row.width()).filter(move |&place| row.cell(place).eq_ignore_ascii_case(name))
}

struct Header<const N: usize> {
    /// The places of the columns that are read.
    columns: [usize; N],
    width: usize,
}

impl<const N: usize> Header<N> {
    /// `None` for a title.
    fn of(row: &Row, names: [&str; N]) -> Result<Option<Self>> {
        ensure!(
            !row.lines().any(has_address),
            "a row is above the names of the columns, or a quotation mark among those takes it in"
        );
        let mut columns = [0; N];
        for (column, name) in columns.iter_mut().zip(names) {
            match Vec::from_iter(places(row, name))[..] {
                [place] => *column = place,
                [] => return Ok(None),
                _ => bail!("two columns are named `{name}`"),
            }
        }
        Ok(Some(Self { columns, width: row.width() }))
    }

    fn fields<'a>(&self, row: &'a Row) -> Result<[&'a str; N]> {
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
        // With one more, an amount such as 5,000 would be read as 5.
        let (has, wanted) = (row.width(), self.width);
        ensure!(has == wanted, "it has {has} fields, and the header has {wanted}");
        Ok(self.columns.map(|column| row.cell(column)))
    }

    /// Whether a line looks like a row of its own, if its quotation marks are plain text.
    fn is_row(&self, line: &[u8], delimiter: u8) -> bool {
        let cells = Vec::from_iter(line.split(|it| *it == delimiter));
        let is_amount = |cell: &&[u8]| {
            !cell.starts_with(b" ")
                && cell.iter().any(u8::is_ascii_digit)
                && !cell.iter().any(u8::is_ascii_alphabetic)
        };
        let has_amount = self.columns.get(1).and_then(|it| cells.get(*it)).is_some_and(is_amount);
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
