use super::*;

/// In hex it begins with just three digits.
const A: Address = Address(*b"\x12\x3a and thirty bytes more than it");

/// UTF-8, UTF-16 and Windows-1252.
const ENCODINGS: [fn(String) -> Vec<u8>; 3] = [
    String::into_bytes,
    |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    |text| text.chars().map(|it| it as u8).collect(),
];

/// In `text`, `@` stands for an address.
fn file(text: &str, encode: fn(String) -> Vec<u8>) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, encode(text.replace('@', &A.to_string()))).unwrap();
    file
}

/// The lines and amounts.
fn checked(
    text: &str,
    encode: fn(String) -> Vec<u8>,
    control: Control,
) -> Result<Vec<(u64, u64)>, String> {
    let (file, mut rows) = (file(text, encode), Vec::new());
    let read = amounts(file.path(), "amount", control, |line, to, amount| {
        assert!(to == A || text.contains(&to.to_hex()), "{text}");
        rows.push((line, amount));
        Ok(())
    });
    read.map(|()| rows).map_err(|error| format!("{error:#}"))
}

/// As a new payroll is read.
fn payroll(text: &str, total: impl Into<Option<u64>>) -> Result<Vec<u64>, String> {
    let control = Control { total: total.into(), is_binding: true };
    Ok(checked(text, String::into_bytes, control)?.iter().map(|it| it.1).collect())
}

/// As a file is read for which no total is needed or given.
fn rows(text: &str, encode: fn(String) -> Vec<u8>) -> Result<Vec<(u64, u64)>, String> {
    checked(text, encode, Control { total: None, is_binding: false })
}

#[test]
fn forms_that_spreadsheets_save_give_the_same_amounts_with_their_lines() {
    for (text, [first, second]) in [
        ("address,amount\n@,7\n@,5", [2, 3]),
        ("address,amount\r\n\"@\n\",7\r\n@,5\r\n", [3, 4]),
        ("Address;AMOUNT\r\n@;7\r\n\r\n@;\"5\"\r\n", [2, 4]),
        ("address\tamount\r@\t7\r@\t5\r", [2, 3]),
        ("name,amount,address,\n\"Doe, Zo\u{eb}\", 7 ,@,\n\"two\nlines\",5,@,\n,,,\n", [2, 4]),
        ("sep=;\nPayroll, May\n\naddress;amount\n@;7\n\n\n@;5\n", [5, 8]),
        ("address,amount,note\r@,7,\"a\nb\"\r\r\r@,5,\r", [3, 6]),
        ("\"name\", \"address\", \"amount\"\n\"Jo\", \"@\", \"7\"\n\"Al\", \"@\", 5\n", [2, 3]),
        ("address;amount;note\n@;7;new, address, amount\n@;5;\n", [2, 3]),
    ] {
        for encode in ENCODINGS {
            assert_eq!(rows(text, encode), Ok(vec![(first, 7), (second, 5)]), "{text}");
        }
    }
}

#[test]
fn whatever_could_be_misread_is_refused_with_its_line() {
    for (text, cause) in [
        ("n,address,amount\n\",@,1\r\",@,2\n", "is never closed"),
        ("address,amount,note\n@,7,\"a\nBob @,ten,b\"\n", "takes in line 3"),
        ("@,7\n", "must name the columns"),
        ("@,7\naddress,amount\n@,5\n", "line 1: a row is above"),
        ("address,amount,Amount\n@,7,5\n", "line 1: two columns"),
        ("address,amount,name\r\n@,5,000,\r\n", "line 2: it has 4 fields"),
        ("address;amount\n@;7\n@;1.000\n", "line 3: \"1.000\" is not a whole number"),
        ("address,amount\n@,\n", "line 2: \"\" is not"),
        ("address,amount,name\n@,7,\"Doe\n@,5,Roe\n", "is never closed"),
        ("address,amount,\"name\n@,7,\"Doe\"\n@,5,Roe\n", "line 1: a row is above"),
    ] {
        let said = rows(text, String::into_bytes).unwrap_err();
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn an_amount_is_read_in_any_spelling_that_has_one_meaning() {
    for spelt in [
        "1507.0",
        "1507,00",
        "1 507",
        "1\u{a0}507",
        "1'507.00",
        "1,507.00",
        "1.507,00",
        "1.507E+03",
        "１５０７",
    ] {
        let field = if spelt.contains(',') { format!("\"{spelt}\"") } else { spelt.into() };
        for text in [
            format!("name,amount,date,address\nAnn,{field},2027-01-14,@\n"),
            format!("id,address,amount\n1,@,{field}\n"),
            format!("id,amount,date,address\n1,\"{spelt}\",2027-01-14,@\n"),
            format!("id;amount;date;address\n1;{spelt};2027-01-14;@\n"),
        ] {
            assert_eq!(rows(&text, String::into_bytes), Ok(vec![(2, 1507)]), "{text}");
        }
    }
    assert_eq!(["1,507,000", "1.507.000"].map(|it| number(it).unwrap()), [1_507_000; 2]);
    let unclear = "1,507|1.000|1507.000|1507.5|1.507.00|1,507,00|15 07|0 507|1507 000|1 507.000|1,507.000|\
                   1.5E+03|1.5075E+03|1E3|.0|-1 507|1 +07|$1507|1-507|18 446 744 073 709 551 616";
    for spelt in unclear.split('|') {
        assert!(number(spelt).is_err(), "{spelt}");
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

#[test]
fn a_file_that_is_cut_anywhere_is_refused_or_has_all_its_amounts() {
    for (text, total) in [
        ("address,amount\n@,2400\n@,1500\n", Some(3900)),
        ("address,amount\n@,2400\n@,1500\ntotal,3900\n", None),
        ("amount;address\n2400;@\n1500;@\n3900;Total\n", None),
    ] {
        let text = text.replace('@', &A.to_string());
        for length in 0..=text.len() {
            let read = payroll(&text[..length], total);
            assert_eq!(read.ok(), (length + 1 >= text.len()).then(|| vec![2400, 1500]), "{length}");
        }
    }
}

#[test]
fn an_amount_that_a_separator_has_cut_or_moved_is_refused_and_the_sum_is_not_told() {
    for (text, sum) in [
        ("address,amount,id\n@,1,500\n@,2400,102\n", "2401"),
        ("address,note,amount\n@,1,500\n@,,2400\n", "2900"),
        ("address,amount\n@,1,500\n@,2400\n", "2401"),
        ("address,name,hours,amount,x\n@,Doe, John,40,1500\n@,Ann,38,2400,\n", "2440"),
        ("address;name;hours;amount;x\n@;Doe; John;40;1500\n@;Ann;38;2400;\n", "2440"),
        ("address\tname\thours\tamount\tx\n@\tBob\t\t40\t1500\n@\tAnn\t38\t2400\t\n", "2440"),
    ] {
        let said = payroll(text, 3900).expect_err(text);
        assert!(said.contains("do not add up") && !said.contains(sum), "{said}");
    }
    let said = payroll("address,amount\n@,2400\n@,1,500\n", 3900).unwrap_err();
    assert!(said.contains("line 3: it has 3 fields"), "{said}");
}

#[test]
fn a_total_that_commas_have_cut_like_its_rows_vouches_for_nothing() {
    for text in [
        "address,amount,note\n@,1,000\n@,2,000\ntotal,3,000\n",
        "address,amount\n@,1,500\ntotal,1,500\n",
        "address,note,amount\n@,1,200\n@,2,300\ntotal,3,500\n",
    ] {
        assert!(payroll(text, None).expect_err(text).contains("only a comma parts the total"));
    }
    let with_hours = "address,hours,amount\n@,40,200\n@,38,300\ntotal,78,500\n";
    assert_eq!(payroll(with_hours, 500), Ok(vec![200, 300]));
    assert_eq!(payroll(&with_hours.replace(',', ";"), None), Ok(vec![200, 300]));
}

#[test]
fn a_mark_that_may_be_a_point_counts_thousands_only_if_a_plain_total_agrees() {
    let text = "address;amount\n@;1.000\n@;2,000\n";
    assert_eq!(payroll(text, 3000), Ok(vec![1000, 2000]));
    assert!(payroll(text, 3).unwrap_err().contains("line 2: \"1.000\" is not"));
    assert!(payroll(&format!("{text}total;3.000"), None).unwrap_err().contains("\"3.000\" is not"));
}

#[test]
fn every_total_that_is_stated_must_hold_and_one_is_needed() {
    let rows = "name,address,amount\nTotal,@,7\nAl,@,5\n";
    for last in ["TOTAL:,,12", ",total,12.00"] {
        assert_eq!(payroll(&format!("{rows}{last}\n,,\n"), None), Ok(vec![7, 5]));
    }
    for (last, total, cause) in [
        ("", None, "pass --total"),
        ("total,,12", Some(13), "the total of 13"),
        ("total,,13", Some(12), "the total of 13"),
        ("total,,=SUM(C2:C3)", None, "line 4: \"=SUM"),
        ("total,,12\nJo,@,1", Some(13), "line 5: it follows the row `total`"),
    ] {
        let said = payroll(&format!("{rows}{last}"), total).unwrap_err();
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn an_address_in_hex_with_a_wrong_digit_is_refused() {
    let text = format!("address,amount\n{},5\n", A.to_hex().replacen('1', "7", 1));
    assert!(payroll(&text, 5).unwrap_err().contains("`address_hex`"));
    assert_eq!(payroll(&text.replace("address", "address_hex"), 5), Ok(vec![5]));
    assert_eq!(rows(&text, String::into_bytes), Ok(vec![(2, 5)]), "a saved run must go on");
}

#[test]
fn a_sound_number_of_three_digits_after_a_small_amount_is_read() {
    assert_eq!(payroll("address,amount,hours\n@,950,160\n@,2400,80\n", 3350), Ok(vec![950, 2400]));
}

#[test]
fn numbers_beside_an_amount_and_notes_of_several_lines_are_read() {
    for text in [
        "address,amount,hours\n@,750,40\n@,1500,8\n",
        "address,amount,hours\n@,750,40\n@,1500,\n",
        "address,amount,note\n@,750\n@,1500,late, sorry\n",
        "Paid from @\naddress,amount,note\n@,750,\"was\n@,700,x\"\n@,1500,\n",
        &format!("amount,address_hex\n750,{}\n1500,@\n", A.to_hex()),
        "address,id,amount\n@,E12,750\n@,May 12,1500\n",
        "address,amount,note\n@,750,40 hrs\n@,1500,12/05/2024\n",
        "address,amount,phone\n@,750,555-123-4567\n@,1500,555-222-3333\n",
        "address,amount,mandate\n@,750,12\n@,1500,13\n",
        "address,amount,date\n@,750,05.01.2027\n@,1500,6.1.27\n",
        "address,amount,bonus\n@,750,2000\n@,1500,\n",
        "address,id,amount\n@,1,750\n@,2,1500\n",
        "address,amount,x\n@,750,\"c/o Bob\nMain St, 12, Berlin\"\n@,1500,\n",
        "address,amount,id\n@,750,101\n@,1500,102\n",
        "address,amount,note\n@,\"750\",101\n@,1500,\"50\"\n",
        "address,amount,note\n@,750,2024\n@,1500,12 days\n",
        "address;amount;note\n@;750;101\n@;1500;x\n",
        "address,name,amount,ref\n@,Ann,750,12345\n@,Bob,1500,INV-1\n",
        "address,hours,amount,id\n@,40,750,12345\n@,38,1500,12346\n",
        "address, name, amount, id\n@, Ann, 750, 1\n@, Bob, 1500, x\n",
        "address,amount,note\n@,750,\"was\n@\"\n@,1500,\"@\n\"\n",
        "address,amount,note\n@,750,\"a\nb, c, d\"\n@,1500,5\" disk\n",
    ] {
        assert_eq!(payroll(text, 2250), Ok(vec![750, 1500]), "{text}");
    }
}

#[test]
fn stray_quotation_marks_around_a_mistyped_address_are_refused() {
    for mistyped in [&A.to_string()[..30], "0x@", "to @", "@\u{200b}", "b", ""] {
        let text = format!("address,note,amount\n@,\",1\n{mistyped},\",2\n");
        let said = rows(&text, String::into_bytes).unwrap_err();
        assert!(said.starts_with("line 2: ") && said.contains("line 3"), "{said}");
    }
}

/// Typed rows, each with any of the slips that can cancel or hide one another.
#[test]
fn a_typed_file_is_read_as_it_was_meant_or_refused() {
    let cells = ["Ann", "Doe, Jo", "\"Doe, Jo\"", "\""].into_iter().flat_map(|name| {
        ["1500", "1,500"].into_iter().flat_map(move |amount| {
            ["", ",", ",late", ",\""].map(|note| (name, format!("{amount}{note}")))
        })
    });
    let (cells, mut read_whole) = (Vec::from_iter(cells), 0);
    for layout in ["#,@,$", "@,#,40,$"] {
        let header = layout.replace('@', "address").replace("40", "hours").replace('$', "amount,x");
        let typed = |(name, rest): &(&str, String)| layout.replace('#', name).replace('$', rest);
        for (first, second) in cells.iter().flat_map(|a| cells.iter().map(move |b| (a, b))) {
            let text = format!("{header}\n{}\n{}\n", typed(first), typed(second));
            if let Ok(read) = payroll(&text, 3000) {
                assert_eq!(read, [1500, 1500], "{text}");
                read_whole += 1;
            }
        }
    }
    assert!(read_whole >= 2 * 4 * 4);
}

#[test]
fn addresses_are_read_from_a_list_or_a_table_whatever_its_name_and_encoding() {
    for text in
        ["@\r@\r", "\n\"@\"\r\n @ ", "name\tAddress\r\nJos\u{e9}\t@\r\nx\t@", "address\n@\n@"]
    {
        for encode in ENCODINGS {
            assert_eq!(addresses(file(text, encode).path()).unwrap(), [A, A], "{text}");
        }
    }
    for (text, cause) in [("\"@\n@\"\n", "line 2"), ("@,Ann\n", "must name"), ("@\nx", "line 2")] {
        let said = format!("{:#}", addresses(file(text, String::into_bytes).path()).unwrap_err());
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_row_without_an_end_is_refused() {
    let said = format!("{:#}", addresses(Path::new("/dev/zero")).unwrap_err());
    assert!(said.contains("line 1: it is over"), "{said}");
}
