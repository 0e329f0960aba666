//! CSV files with a column of addresses, as spreadsheets save them.
//!
//! Money moves by these files, so a row is either read as it was meant or refused with its line.

use std::{fs::File, io::Read, path::Path, str};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytes;
use kestrel_ledger::Address;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is sought in so many bytes.
const START: u64 = 1 << 16;

/// Calls `each` with every row's line and its fields in the columns `names`. Other columns, empty rows
/// and titles above the header are passed over.
pub fn read<const N: usize>(
    path: &Path,
    names: [&str; N],
    mut each: impl FnMut(u64, [&str; N]) -> Result<()>,
) -> Result<()> {
    let (mut text, mut start) = (DecodeReaderBytes::new(File::open(path)?), Vec::new());
    text.by_ref().take(START).read_to_end(&mut start)?;
    // The library's own choice among line ends would miscount the lines of Windows.
    let end = [if start.contains(&b'\n') { b'\n' } else { b'\r' }];
    let has_header = |&delimiter: &u8| {
        let mut rows = reader(&start[..], delimiter, end[0]).into_byte_records().flatten();
        rows.any(|row| names.iter().all(|name| places(&row, name).next().is_some()))
    };
    let delimiter = DELIMITERS.into_iter().find(has_header).with_context(|| {
        format!("its first line must name the columns, as in `{}`", names.join(","))
    })?;

    let mut rows = reader(start.chain(text).chain(&end[..]), delimiter, end[0]);
    let (mut row, mut header) = (ByteRecord::new(), None);
    while rows.read_byte_record(&mut row)? {
        let line = (rows.position().line() - 1).max(rows.position().record());
        let mut take = || match header {
            _ if row.as_slice().trim_ascii().is_empty() => Ok(()),
            Some((columns, width)) => each(line, fields(&row, columns, width, end[0])?),
            None => as_header(&row, names).map(|found| header = found),
        };
        take().with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

/// An amount of money. Separators are refused, since `1.000` is one in some countries and a thousand in others.
pub fn number(field: &str) -> Result<u64> {
    field.parse().ok().with_context(|| {
        format!("{field:?} is not a whole number below 2^64: write digits only, such as 1500")
    })
}

/// It must not trim: a line end at the edge of a field may be all that shows a row inside quotation marks.
fn reader<R: Read>(text: R, delimiter: u8, end: u8) -> Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).terminator(Terminator::Any(end));
    builder.has_headers(false).flexible(true).from_reader(text)
}

fn places(row: &ByteRecord, name: &str) -> impl Iterator<Item = usize> {
    let is_named = |field| String::from_utf8_lossy(field).trim().eq_ignore_ascii_case(name);
    (0..row.len()).filter(move |&place| is_named(&row[place]))
}

/// The places of `names` and the number of columns, or `None` for a title.
fn as_header<const N: usize>(
    row: &ByteRecord,
    names: [&str; N],
) -> Result<Option<([usize; N], usize)>> {
    ensure!(
        !row.iter().any(has_address),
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
    Ok(Some((columns, row.len())))
}

fn fields<const N: usize>(
    row: &ByteRecord,
    columns: [usize; N],
    width: usize,
    end: u8,
) -> Result<[&str; N]> {
    let hides_a_row = |(place, field): (usize, &[u8])| {
        // The last field of a line from Windows ends in a carriage return.
        let inner = if place + 1 == row.len() { field.trim_ascii_end() } else { field };
        let is_read_whole = || columns.contains(&place) && is_address(field);
        (field.contains(&end) || inner.iter().any(is_line_end))
            && has_address(field)
            && !is_read_whole()
    };
    ensure!(
        !row.iter().enumerate().any(hides_a_row),
        "a quotation mark before its end is never closed, and takes in other rows"
    );
    // With one more, an amount such as 5,000 would be read as 5.
    ensure!(row.len() == width, "it has {} fields, and the header has {width}", row.len());
    Ok(columns.map(|column| str::from_utf8(&row[column]).unwrap_or("\u{fffd}").trim()))
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// Whether a field is an address, or would be split into one and more.
fn has_address(field: &[u8]) -> bool {
    field
        .split(|byte| DELIMITERS.contains(byte) || is_line_end(byte) || *byte == b'"')
        .any(is_address)
}

fn is_address(text: &[u8]) -> bool {
    str::from_utf8(text).is_ok_and(|text| text.trim().parse::<Address>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Address = Address([1; 32]);

    /// The lines and amounts of a file in which `@` stands for an address.
    fn rows(text: &str, encode: fn(String) -> Vec<u8>) -> Result<Vec<(u64, u64)>, String> {
        let (file, mut rows) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, encode(text.replace('@', &A.to_string()))).unwrap();
        let read = read(file.path(), ["address", "amount"], |line, [address, amount]| {
            assert_eq!(address.parse::<Address>()?, A);
            number(amount).map(|amount| rows.push((line, amount)))
        });
        read.map(|()| rows).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn forms_that_spreadsheets_save_give_the_same_amounts_with_their_lines() {
        let utf16 = |text: String| {
            format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
        };
        let latin1 = |text: String| text.chars().map(|it| it as u8).collect();
        for (text, [first, second]) in [
            ("address,amount\n@,7\n@,5", [2, 3]),
            ("address,amount\r\n\"@\n\",7\r\n@,5\r\n", [3, 4]),
            ("Address;AMOUNT\r\n@;7\r\n\r\n@;\"5\"\r\n", [2, 4]),
            ("address\tamount\r@\t7\r@\t5\r", [2, 3]),
            ("name,amount,address,\n\"Doe, Zo\u{eb}\", 7 ,@,\n\"two\nlines\",5,@,\n,,,\n", [2, 4]),
            ("sep=;\nPayroll, May\n\naddress;amount\n@;7\n\n\n@;5\n", [5, 8]),
        ] {
            for encode in [String::into_bytes, utf16, latin1] {
                assert_eq!(rows(text, encode), Ok(vec![(first, 7), (second, 5)]), "{text}");
            }
        }
    }

    #[test]
    fn whatever_could_be_misread_is_refused_with_its_line() {
        for (text, cause) in [
            ("n,address,amount\n\",@,1\r\",@,2\n", "is never closed"),
            ("@,7\n", "must name the columns"),
            ("@,7\naddress,amount\n@,5\n", "line 1: a row is above"),
            ("address,amount,Amount\n@,7,5\n", "line 1: two columns"),
            ("address,amount,name\r\n@,5,000,\r\n", "line 2: it has 4 fields"),
            ("address;amount\n@;7\n@;1.000\n", "line 3: \"1.000\" is not a whole number"),
            ("address,amount\n@,\n", "line 2: \"\" is not"),
            ("address,amount,name\n@,7,\"Doe\n@,5,Roe\n", "is never closed"),
            ("address,amount,\"name\n@,7,\"Doe\"\n@,5,Roe\n", "line 2: a row is above"),
        ] {
            let said = rows(text, String::into_bytes).unwrap_err();
            assert!(said.contains(cause), "{said}");
        }
    }

    #[test]
    fn stray_quotation_marks_never_drop_a_row() {
        const NOTES: [&str; 4] = ["x", "\"", "\" ", "\"x"];
        for layout in ["@,7,#", "#,@,7", "7,#,@"] {
            let header = layout.replace('@', "address").replace('7', "amount").replace('#', "note");
            for (end, mix) in
                ["\n", "\r\n", "\r"].into_iter().flat_map(|it| (0..64).map(move |mix| (it, mix)))
            {
                let lines = [0, 2, 4].map(|shift| layout.replace('#', NOTES[mix >> shift & 3]));
                let text = format!("{header}{end}{}{end}", lines.join(end));
                match rows(&text, String::into_bytes) {
                    Ok(read) => assert_eq!(read.len(), 3, "{text:?}"),
                    Err(said) => assert!(mix > 0 && said.starts_with("line "), "{text:?}: {said}"),
                }
            }
        }
    }

    /// Expected to fail: see `docs/known-issues.md`.
    #[test]
    #[should_panic(expected = "1,500 was read")]
    fn an_amount_with_a_comma_is_refused_in_a_row_that_lacks_its_last_cell() {
        let read = rows("name,address,amount,note\nBob,@,1,500\n", String::into_bytes);
        assert!(read.is_err(), "1,500 was read as {read:?}");
    }

    /// Expected to fail: see `docs/known-issues.md`.
    #[test]
    #[should_panic(expected = "two rows were read")]
    fn stray_quotation_marks_around_a_mistyped_address_are_refused() {
        let mistyped = &A.to_string()[..30];
        let read =
            rows(&format!("address,note,amount\n@,\",1\n{mistyped},\",2\n"), String::into_bytes);
        assert!(read.is_err(), "two rows were read as {read:?}");
    }
}
