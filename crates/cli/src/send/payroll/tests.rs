use kestrel_ledger::Address;

use super::*;

/// In `text`, `@` stands for an address. Its amounts must add up to 3.
fn rows(text: &[u8]) -> Result<Rows> {
    let (file, address) = (tempfile::NamedTempFile::new()?, Address([7; 32]).to_string());
    let pieces = Vec::from_iter(text.split(|it| *it == b'@'));
    std::fs::write(&file, pieces.join(address.as_bytes()))?;
    read(file.path(), Some(3), false)
}

/// The references that a new run would send, each after a `+` if it joins the row before.
fn terms(text: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    let parts = rows(text.as_ref()).and_then(|it| it.flaw.map_or(Ok(it.parts), Err));
    let shown = |it: &Part| {
        let reference = it.reference.as_ref().map_or("", |it| it.as_str());
        format!("{}{reference}", if it.is_joined { "+" } else { "" })
    };
    Ok(parts.map_err(|error| format!("{error:#}"))?.iter().map(shown).collect())
}

#[test]
fn a_file_that_is_cut_anywhere_is_refused_or_has_all_its_terms() {
    for text in [
        "address,amount,split,reference\n@,1,x,A-1\n@,2,x,B-22\n",
        "\"address\",\"amount\",\"split\",\"reference\"\r\n\"@\",\"1\",\"x\",\"A-1\"\r\n\"@\",\"2\",\"x\",\"B-22\"\r\n",
        "address;amount;name;reference;split\n@;1;\"a\nb\";A-1;\"xy\"\n@;2;\"c\nd\";B-22;\"xy\"\n",
    ] {
        for length in 0..=text.len() {
            let (cut, rest) = text.split_at(length);
            let is_whole = rest.is_empty() || cut.ends_with('\r') && rest == "\n";
            assert_eq!(
                terms(cut).ok(),
                is_whole.then(|| vec!["A-1".into(), "+B-22".into()]),
                "{cut}"
            );
        }
    }
}

#[test]
fn a_reference_loses_only_the_quotation_marks_that_enclose_it() {
    for (cell, sent) in [
        (r#""""Blue"" lot ""7""""#, r#""Blue" lot "7""#),
        (r#""Blue" lot "7""#, r#""Blue" lot "7""#),
        (r#""Blue" lot"#, r#""Blue" lot"#),
        (r#""""7""""#, r#""7""#),
        (r#" "5"" disk" "#, r#"5" disk"#),
        (r#"5" disk"#, r#"5" disk"#),
        (r#""a, b""#, "a, b"),
        (r#""""#, ""),
    ] {
        let text = format!("name,address,amount,reference,x\n\"Doe, Jo,\",@,3,{cell},y\n");
        assert_eq!(terms(text), Ok(vec![sent.into()]), "{cell}");
    }
}

#[test]
fn splits_whose_names_differ_are_never_made_one() {
    let text = "address,amount,split\n@,1,M\u{fc}ller\n@,1,M\u{f6}ller\n@,1,M\u{f6}ller\n";
    assert_eq!(terms(text).unwrap(), ["", "", "+"]);
    for mark in ["", "\u{feff}"] {
        let in_1252 = Vec::from_iter(mark.bytes().chain(text.chars().map(|it| it as u8)));
        assert!(terms(in_1252).unwrap_err().contains("line 2: its `split` is not in UTF-8"));
    }
}

#[test]
fn a_column_or_a_cell_is_not_passed_over_in_silence() {
    for text in [
        "sep=,\r\n\u{feff}reference,address,amount\r\nA,@,1\r\n,@,2\r\n",
        "May\n\u{feff}\"Reference\",address,amount\nA,@,1\n,@,2\n",
        "address,amount,reference\u{a0},reference 2,our reference\n@,1,A,x,y\n@,2\n",
    ] {
        assert_eq!(terms(text), Ok(vec!["A".into(), String::new()]), "{text}");
    }
    for (text, cause) in [
        (&b"\xc3\xaf\xc2\xbb\xc2\xbfreference,address,amount\nA,@,3\n"[..], "the header has"),
        (b"address,amount,reference;;\n@,3,A;;\n", "the header has \"reference;;\""),
        (b"address,amount,split;note\n@,3,A;b\n", "the header has \"split;note\""),
        (b"address;amount;reference\xa0\n@;3;A\n", "the header has"),
        (b"address,amount,reference,Reference:\n@,3,,A\n", "two columns"),
        (b"address,amount,name,reference\n@,1,Ann,A\n@,2,B\n", "line 3: it has fewer fields"),
        (b"address,amount,reference,note\n@,3,private\n", "line 2: it has fewer fields"),
        (b"address,amount,name,reference\n@,3,\"Ann,A\n", "never closed"),
        (b"address,amount,reference\n@,3,#N/A\n", "error or formula"),
    ] {
        let said = terms(text).unwrap_err();
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_row_that_an_earlier_build_has_paid_keeps_its_terms_beside_its_flaw() {
    let Rows { parts, flaw, .. } = rows(b"address,amount,reference,note\n@,3,#N/A\n").unwrap();
    assert_eq!((parts[0].reference, flaw.is_some()), ("#N/A".parse().ok(), true));
}
