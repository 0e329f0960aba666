//! An amount of money, in any spelling that means the same in every country.

use anyhow::{Context, Result};

/// Each begins the decimals in some countries, and separates thousands in others.
const MARKS: [char; 2] = ['.', ','];
/// These only ever separate thousands.
const GAPS: [char; 6] = [' ', '\u{a0}', '\u{2009}', '\u{202f}', '\'', '\u{2019}'];

/// The [`value`] of a field that must have one.
pub fn number(field: &str) -> Result<u64> {
    value(field).with_context(|| {
        format!("{field:?} is not a whole number below 2^64: write digits only, such as 1500")
    })
}

/// `1,000` or `1.000` as a thousand. Only a total can show that it did not mean one.
pub fn as_thousands(field: &str) -> Option<u64> {
    in_groups(&field.replacen(MARKS, " ", 1))?.parse().ok()
}

/// `None` for `1.000`, which may be one or a thousand, and for `1.5E+03`, which a spreadsheet may have rounded.
fn value(field: &str) -> Option<u64> {
    let narrow = |it| if is_wide(it) { char::from(b'0' + (it as u32 % 16) as u8) } else { it };
    let spelt = || {
        let text = String::from_iter(field.chars().map(narrow));
        with_exponent(&text).or_else(|| in_groups(&text))?.parse().ok()
    };
    field.parse().ok().or_else(spelt)
}

/// A digit as East Asian keyboards type it.
fn is_wide(digit: char) -> bool {
    matches!(digit, '\u{ff10}'..='\u{ff19}')
}

/// The digits of `1.507E+03`, which shows them all.
fn with_exponent(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['E', 'e'])?;
    let (first, rest) = mantissa.split_once(MARKS)?;
    let is_whole = exponent.strip_prefix('+')?.parse() == Ok(rest.len());
    (is_whole && matches!(first.as_bytes(), [b'1'..=b'9'])).then(|| [first, rest].concat())
}

/// The digits of `1500.0`, `1 500`, `1,500.00` or `1.500.000`.
fn in_groups(text: &str) -> Option<String> {
    let (whole, point) = match text.rsplit_once(MARKS) {
        Some((whole, "0" | "00")) => (whole, text[whole.len()..].chars().next()),
        _ => (text, None),
    };
    let Some(gap) = whole.chars().find(|it| !it.is_ascii_digit()) else {
        return Some(whole.into());
    };
    let groups = Vec::from_iter(whole.split(gap));
    let is_no_point = point.map_or(groups.len() > 2, |point| point != gap);
    let is_sound = (GAPS.contains(&gap) || MARKS.contains(&gap) && is_no_point)
        && matches!(groups[0].as_bytes(), [b'1'..=b'9', rest @ ..] if rest.len() < 3)
        && groups[1..].iter().all(|it| it.len() == 3);
    is_sound.then(|| groups.concat())
}
