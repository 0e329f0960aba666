//! Finds amounts that an unquoted comma may have cut, as in `1,500`, or moved, as after `Doe, John`.
//!
//! Such a comma makes one field too many, which is refused. But if the row also leaves out its last
//! cell, it is valid CSV. Then only its look, the header and the other rows tell.

use anyhow::{Result, bail};

use super::rows::Row;

/// A column with such a word in its name holds text.
const TEXTS: [&str; 8] =
    ["note", "memo", "comment", "remark", "descr", "reason", "purpose", "name"];

/// What the rows so far show. Each line is the first of its kind.
#[derive(Default)]
pub struct Commas {
    /// The first column in which a comma moves the amount and not the address.
    from: usize,
    amount: usize,
    /// Whether the column after the amounts is anything but a column of numbers.
    has_text_after: bool,
    /// Whether it has a number that cannot be the thousands of its row's amount.
    has_own_number_after: bool,
    has_number_before: bool,
    /// The amount and the next field read as one number, with thousands or with decimals.
    thousands: Option<u64>,
    decimals: Option<u64>,
    /// A later field could be the amount, and before the amount there is: a comma as in prose, one
    /// as in thousands, or text.
    after_prose: Option<u64>,
    after_thousands: Option<u64>,
    after_text: Option<u64>,
}

impl Commas {
    /// `columns` are the places of the address and the amount. `None` if no amount can be misread.
    pub fn under(header: &Row, columns: &[usize]) -> Option<Self> {
        let &[address, amount] = columns else { return None };
        (header.delimiter == b',' && amount + 1 < header.width()).then(|| {
            let next = header.cell(amount + 1).to_lowercase();
            let has_text_after = next.is_empty() || TEXTS.iter().any(|it| next.contains(it));
            Self { from: address + 1, amount, has_text_after, ..Self::default() }
        })
    }

    /// Takes a row that is as wide as the header.
    pub fn note(&mut self, row: &Row) {
        let Self { from, amount, .. } = *self;
        let mark =
            |first: &mut Option<u64>, holds: bool| *first = first.or(holds.then_some(row.line));
        let (next, is_cut) = (row.cell(amount + 1), has_thousands(row, amount));
        self.has_text_after |= !is_number(next);
        self.has_own_number_after |= !is_cut;
        mark(&mut self.thousands, is_cut);
        mark(&mut self.decimals, next.len() <= 2 && is_joined(row, amount));

        if from < amount {
            self.has_number_before |= is_number(row.cell(amount - 1));
            if (amount + 1..row.width()).any(|it| is_number(row.cell(it))) {
                let is_spaced = |place: usize| row.fields[place].starts_with(b" ");
                let is_prose = |place| is_spaced(place + 1) && is_unquoted(row, place);
                mark(&mut self.after_prose, !is_spaced(amount + 1) && (from..amount).any(is_prose));
                mark(&mut self.after_thousands, (from..amount).any(|it| has_thousands(row, it)));
                mark(&mut self.after_text, row.cell(amount - 1).contains(char::is_alphabetic));
            }
        }
    }

    /// Fails if the whole file leaves a row in doubt.
    pub fn conclude(self) -> Result<()> {
        let doubts = [
            self.thousands.filter(|_| self.has_text_after || !self.has_own_number_after),
            self.decimals.filter(|_| self.has_text_after),
            self.after_prose,
            self.after_thousands.filter(|_| self.has_text_after),
            self.after_text.filter(|_| self.has_text_after && self.has_number_before),
        ];
        let Some(line) = doubts.into_iter().flatten().min() else { return Ok(()) };
        bail!(
            "line {line}: a comma, as in 1,500 or in a name, may have cut or moved its amount. Write \
             amounts with digits only, and put names in quotation marks. If the row is right, make \
             the amounts the last column, or separate the fields by semicolons"
        )
    }
}

fn is_number(cell: &str) -> bool {
    !cell.is_empty() && cell.bytes().all(|it| it.is_ascii_digit() || it == b'.')
}

/// Whether nothing but a comma is written between the field at `place` and the next.
fn is_unquoted(row: &Row, place: usize) -> bool {
    let pair = [&row.fields[place], &row.fields[place + 1]].join(&b',');
    row.text.windows(pair.len()).any(|it| it == pair)
}

/// The same for two numbers.
fn is_joined(row: &Row, place: usize) -> bool {
    place + 1 < row.width()
        && is_number(row.cell(place))
        && is_number(row.cell(place + 1))
        && row.fields[place + 1][0].is_ascii_digit()
        && is_unquoted(row, place)
}

/// Whether a number such as `1,500`, `1,500.00` or `1,50,000` may begin at `place`.
fn has_thousands(row: &Row, place: usize) -> bool {
    let groups = (place..).take_while(|it| is_joined(row, *it));
    let mut lengths = groups.filter_map(|it| row.cell(it + 1).split('.').next().map(str::len));
    row.cell(place).len() <= 3 && lengths.find(|it| *it != 2) == Some(3)
}
