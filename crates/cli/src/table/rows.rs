//! The rows of a CSV text, each also as it was written. The parser hides quotation marks and line
//! ends, and those are what tells a slip from a sound row.

use std::{
    collections::VecDeque,
    io::{self, Chain, Read},
    str,
};

use anyhow::{Context, Result};
use csv::{ByteRecord, Reader, ReaderBuilder};

const MAX_ROW_MB: usize = 16;

#[derive(Default)]
pub struct Row {
    /// Its first line, counted from 1.
    pub line: u64,
    pub delimiter: u8,
    pub fields: ByteRecord,
    /// As it was written, without its last line end.
    pub text: Vec<u8>,
    /// Whether the text ends in it, with no line end. Its last field may then be cut short.
    pub is_unended: bool,
}

impl Row {
    pub fn width(&self) -> usize {
        self.fields.len()
    }

    /// A field that holds a word or a number, or nothing past the row's end. The parser leaves
    /// quotation marks that follow a space.
    pub fn cell(&self, place: usize) -> &str {
        let cell = self.fields.get(place).unwrap_or_default();
        let cell = trim(str::from_utf8(cell).unwrap_or("\u{fffd}"));
        within_quotes(cell).map_or(cell, trim)
    }

    /// The fields as text. One loses quotation marks only if they enclose it as CSV prescribes, whereas the parser also
    /// drops those of `"Blue" lot`.
    pub fn texts(&self) -> impl Iterator<Item = String> {
        let is_delimiter = |it: &u8| *it == self.delimiter;
        let mut pieces = self.text.split(is_delimiter);
        self.fields.iter().map(move |parsed| {
            // It has kept the delimiters that were quoted in it.
            let own = Vec::from_iter(pieces.by_ref().take(parsed.split(is_delimiter).count()));
            let written = own.join(&self.delimiter);
            let written = String::from_utf8_lossy(&written);
            match within_quotes(trim(&written)) {
                Some(it) if !it.replace("\"\"", "").contains('"') => trim(it).replace("\"\"", "\""),
                _ => trim(&written).into(),
            }
        })
    }

    pub fn lines(&self) -> impl Iterator<Item = &[u8]> {
        self.text.split(|it| *it == b'\n')
    }

    pub fn last_line(&self) -> u64 {
        self.line + self.lines().count() as u64 - 1
    }

    /// False if a quotation has run on into the empty line that is put after the text.
    pub fn is_closed(&self) -> bool {
        !self.text.ends_with(b"\n")
    }
}

/// A byte order mark is found within a file if a line was put before it.
fn trim(field: &str) -> &str {
    field.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}')
}

fn within_quotes(field: &str) -> Option<&str> {
    field.strip_prefix('"')?.strip_suffix('"')
}

pub struct Rows<R> {
    parser: Reader<Tap<Chain<R, &'static [u8]>>>,
    row: Row,
}

impl<R: Read> Rows<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        let tap =
            Tap { text: text.chain(&b"\n\n"[..]), unclaimed: VecDeque::new(), previous: [0; 3] };
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        Self { parser: builder.from_reader(tap), row: Row { delimiter, ..Row::default() } }
    }

    /// The next row that is not empty.
    pub fn next(&mut self) -> Result<Option<&Row>> {
        let Self { parser, row } = self;
        loop {
            let (from, line) = (parser.position().byte(), row.last_line() + 1);
            if !parser.read_byte_record(&mut row.fields).with_context(|| format!("line {line}"))? {
                return Ok(None);
            }
            let length = (parser.position().byte() - from) as usize;
            row.text.clear();
            row.text
                .extend(parser.get_mut().unclaimed.drain(..length).skip_while(|it| *it == b'\n'));
            row.line = line + (length - row.text.len()) as u64;
            row.text.pop();
            // Only the second of the two line ends that are put after the text is left.
            let Tap { text, unclaimed, previous } = parser.get_ref();
            row.is_unended =
                text.get_ref().1.is_empty() && unclaimed.len() == 1 && previous[0] != b'\r';
            if !row.fields.as_slice().trim_ascii().is_empty() {
                return Ok(Some(row));
            }
        }
    }
}

/// Gives the parser a text whose lines all end in `\n`, and keeps that until a row claims it.
struct Tap<R> {
    text: R,
    unclaimed: VecDeque<u8>,
    /// The last bytes that were read.
    previous: [u8; 3],
}

impl<R: Read> Read for Tap<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unclaimed.len() > MAX_ROW_MB << 20 {
            let cause =
                format!("it is over {MAX_ROW_MB} MB long, or a quotation mark is never closed");
            return Err(io::Error::other(cause));
        }
        let (read, mut kept) = (self.text.read(buffer)?, 0);
        for place in 0..read {
            let byte = buffer[place];
            self.previous = [self.previous[1], self.previous[2], byte];
            if !self.previous.ends_with(b"\r\n") {
                buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                kept += 1;
            }
        }
        self.unclaimed.extend(&buffer[..kept]);
        if kept == 0 && read > 0 { self.read(buffer) } else { Ok(kept) }
    }
}
