//! Finds amounts that an unquoted comma may have cut, as in `1,500`, or moved, as after `Doe, John`.
//!
//! Such a comma makes one field too many, which is refused. But if the row also leaves out a
//! cell, it is valid CSV. Then only its look, the header and the other rows tell.

use anyhow::{Result, bail};

use super::{
    amount::{is_digit, value},
    rows::Row,
};

/// A column with such a word in its name holds text.
const TEXTS: [&str; 8] =
    ["note", "memo", "comment", "remark", "descr", "reason", "purpose", "name"];

/// Short words after a number that are no currency.
const UNITS: &str = "% \" ' - / + h hr min d day wk km kg pc x of st nd rd th jan feb mar apr may jun jul aug sep oct nov dec";
const CURRENCIES: &str = "euro dollar pound franc franken peso krona kronor krone kroner koruna korun forint \
    zloty złoty złotych lira lire leva real reais rand rupee rupiah ruble rouble hryvnia yuan baht dong \
    ringgit dinar dirham riyal shekel shilling naira token coin";

/// What a column beside the amounts is seen to hold.
#[derive(Default)]
struct Column {
    has_numbers: bool,
    /// By its name, or in some row.
    has_words: bool,
    has_gaps: bool,
    is_currency: bool,
}

impl Column {
    fn named(name: &str) -> Self {
        let name = name.to_lowercase();
        let has_words = name.is_empty() || TEXTS.iter().any(|it| name.contains(it));
        let is_date = name.replace("mandate", "").replace("candidate", "").contains("date");
        let is_currency = name == "currency";
        Self {
            has_words: has_words || is_date || name.contains("currency"),
            is_currency,
            ..Self::default()
        }
    }

    fn note(&mut self, cell: &str) {
        self.has_numbers |= is_number(cell);
        self.has_words |= is_text(cell);
        self.has_gaps |= cell.is_empty();
    }

    fn is_numeric(&self) -> bool {
        !self.has_words && !self.has_gaps
    }
}

/// What the rows so far show. Each line is the first of its kind.
#[derive(Default)]
pub struct Commas {
    /// The first column in which a comma moves the amount and not the address.
    from: usize,
    amount: usize,
    before: Column,
    after: Column,
    /// Whether some row has a number after its amount that cannot be its thousands, and one that
    /// has not three digits. A column of such numbers, as of employees, has only the first.
    has_own_number_after: bool,
    has_other_length_after: bool,
    /// The amount reads as the head of a number with thousands or with decimals, or as its tail.
    thousands: Option<u64>,
    decimals: Option<u64>,
    tail: Option<u64>,
    /// As decimals after a number, or as the head of decimals that a currency follows.
    decimal_tail: Option<u64>,
    priced: Option<u64>,
    /// Whether some amount has more than digits, as `500.00` and `1 500` have. Then nothing is
    /// guessed, and no row may have a rival for its amount.
    is_spelt: bool,
    rival: Option<u64>,
    /// A later field could be the amount, and before the amount there is: a comma as in prose, one
    /// as in thousands, or text.
    after_prose: Option<u64>,
    after_thousands: Option<u64>,
    after_text: Option<u64>,
}

impl Commas {
    /// `columns` are the places of the address and the amount. `None` if no amount can be misread.
    pub fn under(header: &Row, columns: &[usize]) -> Option<Self> {
        let (&[address, amount], b',') = (columns, header.delimiter) else { return None };
        let [before, after] = beside(header, amount).map(Column::named);
        Some(Self { from: address + 1, amount, before, after, ..Self::default() })
    }

    /// Takes a row that is as wide as the header.
    pub fn note(&mut self, row: &Row) {
        let Self { from, amount, .. } = *self;
        let mark =
            |first: &mut Option<u64>, holds: bool| *first = first.or(holds.then_some(row.line));
        // An address may begin with digits, and would not parse if it had been moved.
        let is_address_next = from == amount + 2;
        let ([previous, next], is_cut) =
            (beside(row, amount), !is_address_next && has_thousands(row, amount));
        // Databases write money with four decimals.
        let is_padded = digits_after(row, amount) == Some(4) && next.get(2..4) == Some("00");
        let is_decimal = has_decimals(row, amount) || is_padded;
        self.before.note(previous);
        self.after.note(next);
        self.has_own_number_after |= !is_cut;
        self.has_other_length_after |=
            next.len() != 3 || !next.bytes().all(|it| it.is_ascii_digit());
        mark(&mut self.thousands, is_cut);
        mark(&mut self.priced, self.after.is_currency && is_decimal);
        mark(&mut self.priced, self.before.is_currency && digits_after(row, amount - 1).is_some());
        mark(&mut self.decimals, (is_amount(next) || next.parse::<f64>().is_ok()) && is_decimal);
        mark(&mut self.tail, amount > 0 && has_thousands(row, amount - 1));
        mark(&mut self.decimal_tail, amount > 0 && has_decimals(row, amount - 1));
        mark(&mut self.priced, is_decimal && names_currency(&row.fields[amount + 1]));
        mark(&mut self.rival, has_rival(row, from - 1, amount));
        self.is_spelt |= row.cell(amount).parse::<u64>().is_err();

        if from < amount && (amount + 1..row.width()).any(|it| is_amount(row.cell(it))) {
            let is_spaced = |place: usize| row.fields[place].starts_with(b" ");
            let is_prose = |place| is_spaced(place + 1) && is_unquoted(row, place);
            mark(&mut self.after_prose, !is_spaced(amount + 1) && (from..amount).any(is_prose));
            mark(&mut self.after_thousands, (from..amount).any(|it| has_thousands(row, it)));
            mark(&mut self.after_text, is_text(previous) && !is_all_quoted(row));
        }
    }

    /// Fails if the whole file leaves a row in doubt.
    pub fn conclude(self) -> Result<()> {
        let may_end_early = !self.after.is_numeric();
        let has_ids_after = self.has_own_number_after && !self.has_other_length_after;
        let doubts = [
            self.thousands.filter(|_| may_end_early || !has_ids_after),
            self.decimals.filter(|_| self.after.has_words),
            self.tail.filter(|_| !self.before.is_numeric()),
            self.decimal_tail.filter(|_| self.before.has_words),
            self.priced,
            self.rival.filter(|_| self.is_spelt),
            self.after_prose,
            self.after_thousands.filter(|_| may_end_early),
            self.after_text.filter(|_| may_end_early && self.before.has_numbers),
        ];
        let Some(line) = doubts.into_iter().flatten().min() else { return Ok(()) };
        bail!(
            "line {line}: a comma, as in 1,500 or in a name, may have cut or moved its amount. Write \
             amounts with digits only. If the row is right, put its fields in quotation marks, or \
             save the file with semicolons or tabs"
        )
    }
}

/// The cells before and after the one at `place`, which are empty beyond the row's ends.
fn beside(row: &Row, place: usize) -> [&str; 2] {
    [place.wrapping_sub(1), place + 1].map(|it| if it < row.width() { row.cell(it) } else { "" })
}

fn is_number(cell: &str) -> bool {
    !cell.is_empty() && cell.bytes().all(|it| it.is_ascii_digit() || it == b'.')
}

fn is_amount(cell: &str) -> bool {
    is_number(cell) || value(cell).is_some()
}

/// As words, signs and dates are, in any encoding.
fn is_text(cell: &str) -> bool {
    !cell.is_empty() && (!is_number(cell.trim_start_matches('-')) || cell.matches('.').count() > 1)
}

/// Whether nothing but a comma is written between the field at `place` and the next.
fn is_unquoted(row: &Row, place: usize) -> bool {
    let pair = [&row.fields[place], &row.fields[place + 1]].join(&b',');
    row.text.windows(pair.len()).any(|it| it == pair)
}

/// Whether each field is written in quotation marks, with nothing beside those.
fn is_all_quoted(row: &Row) -> bool {
    let double =
        |field: &[u8]| Vec::from_iter(field.split(|it| *it == b'"')).join(b"\"\"".as_slice());
    let fields = Vec::from_iter((0..row.width()).map(|it| double(&row.fields[it])));
    row.text.trim_ascii() == [b"\"", &fields.join(b"\",\"".as_slice())[..], b"\""].concat()
}

/// Whether some comma may belong within a cell, and another field may be the amount or a part of it.
fn has_rival(row: &Row, address: usize, amount: usize) -> bool {
    let may_be_part = |place| place != address && !row.cell(place).is_empty();
    let is_rival = |place| row.fields[place].utf8_chunks().any(|it| it.valid().contains(is_digit));
    (1..row.width()).any(|it| may_be_part(it - 1) && may_be_part(it) && is_unquoted(row, it - 1))
        && (0..row.width())
            .any(|it| it != address && it != amount && is_rival(it) && !is_date(row.cell(it)))
}

/// As `2027-01-14` and `14.1.27` are, and `1.500.000` is not.
fn is_date(cell: &str) -> bool {
    let parts = cell.split(['-', '/', '.']).map(|it| if is_number(it) { it.len() } else { 0 });
    matches!(Vec::from_iter(parts)[..], [1..=4, 1 | 2, 1..=4])
}

/// How many digits follow the number at `place` after nothing but a comma.
fn digits_after(row: &Row, place: usize) -> Option<usize> {
    let next = String::from_utf8_lossy(row.fields.get(place + 1)?);
    let digits = next.chars().take_while(|it| is_digit(*it)).count();
    // A date or a telephone number.
    let is_grouped = row.fields[place + 1]
        .split(|it| b"-/.".contains(it))
        .take_while(|it| !it.is_empty() && it.iter().all(u8::is_ascii_digit))
        .count()
        > 2;
    (digits > 0 && !is_grouped && figure(row, place).is_some() && is_unquoted(row, place))
        .then_some(digits)
}

/// Whether a number such as `12,50` may begin at `place`.
fn has_decimals(row: &Row, place: usize) -> bool {
    matches!(digits_after(row, place), Some(1 | 2))
}

/// Whether what follows a field's first digits looks like a currency.
fn names_currency(field: &[u8]) -> bool {
    let text = String::from_utf8_lossy(field);
    text.trim_start_matches(|it: char| it.is_ascii_digit())
        .split_whitespace()
        .next()
        .is_some_and(is_currency)
}

/// As `EUR`, `(sek)`, `$`, `.-` and `euros` are.
fn is_currency(word: &str) -> bool {
    let word = word.trim_matches(['(', ')']).trim_end_matches('.').to_lowercase();
    let is_short = word.chars().count() <= 3 && !word.contains(|it: char| it.is_ascii_digit());
    let is_in =
        |list: &str| list.split(' ').any(|it| it == word || it == word.trim_end_matches('s'));
    (is_short && !is_in(UNITS)) || is_in(CURRENCIES)
}

/// The digits of a field such as `12`, `1 200`, `$12` or `EUR 12`.
fn figure(row: &Row, place: usize) -> Option<usize> {
    if is_number(row.cell(place)) {
        return Some(row.cell(place).len());
    }
    if let Some(value) = value(row.cell(place)) {
        return Some(value.to_string().len());
    }
    let text = String::from_utf8_lossy(&row.fields[place]);
    let sign = text.trim_end_matches(|it: char| it.is_ascii_digit());
    // `E12`, `#12` and `May 12` are no amounts.
    let is_code = sign.len() == 4 && sign.ends_with(' ') && !sign.contains(char::is_lowercase);
    let is_sign =
        sign.trim().ends_with(|it: char| it == '$' || !(it.is_ascii() || it.is_alphabetic()));
    let is_amount = (is_code || is_sign) && is_currency(sign.trim());
    Some(text.len() - sign.len()).filter(|digits| is_amount && *digits > 0)
}

/// Whether a number such as `1,500`, `1,500.00` or `1,50,000` may begin at `place`.
fn has_thousands(row: &Row, place: usize) -> bool {
    let mut groups = (place..).map_while(|it| digits_after(row, it));
    figure(row, place) <= Some(3) && groups.find(|it| *it != 2) == Some(3)
}
