//! The cells of text beside a row's address and amount. No checksum or total guards them, so their row must be sound by itself.

use anyhow::{Result, bail, ensure};

use super::{DELIMITERS, Header, rows::Row};

/// The other cells of a row.
pub struct Cells<'a> {
    pub(super) header: &'a Header,
    pub(super) row: &'a Row,
}

impl Cells<'_> {
    /// The text in the column `name`, or nothing if there is no such column. Act on it only after [`Self::check`].
    pub fn get(&self, name: &str) -> String {
        let place = self.header.names.iter().position(|it| it.eq_ignore_ascii_case(name));
        place.and_then(|it| self.row.texts().nth(it)).unwrap_or_default()
    }

    /// Fails if the file may have meant another text than [`Self::get`] gives.
    pub fn check(&self, name: &str) -> Result<()> {
        let Self { header, row } = self;
        let mut columns = header.names.iter().enumerate().filter(|it| spells(it.1, name));
        let Some((place, found)) = columns.next() else { return Ok(()) };
        if let Some((_, other)) = columns.next() {
            bail!("two columns are named `{name}`, as {found:?} and {other:?}");
        }
        ensure!(
            found.eq_ignore_ascii_case(name),
            "the header has {found:?}: make that just `{name}`, or another word if it is not to be sent"
        );
        ensure!(row.is_closed(), "a quotation mark is never closed, or the file is cut short");
        ensure!(
            !row.is_unended || place + 1 < row.width(),
            "the file may be cut short within its last `{name}`: if it is whole, end it with a line break"
        );
        ensure!(
            row.width() <= header.width,
            "it has more fields than the header: put its `{name}` in quotation marks"
        );
        let is_other = |it: &usize| *it != header.address && Some(*it) != header.amount;
        ensure!(
            row.width() == header.width
                || (0..row.width()).filter(is_other).all(|it| row.cell(it).is_empty()),
            "it has fewer fields than the header, so its `{name}` may have moved: add the empty ones"
        );
        ensure!(
            !self.get(name).contains(char::REPLACEMENT_CHARACTER),
            "its `{name}` is not in UTF-8: save the file as CSV in UTF-8"
        );
        Ok(())
    }
}

/// Whether a header's cell is `name` apart from stray signs, such as another program's separators or byte order mark.
fn spells(cell: &str, name: &str) -> bool {
    cell.as_bytes().split(|it| DELIMITERS.contains(it)).any(|part| {
        let letters = part.iter().filter(|it| it.is_ascii_alphanumeric());
        letters.map(u8::to_ascii_lowercase).eq(name.bytes())
    })
}
