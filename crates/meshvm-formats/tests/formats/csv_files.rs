//! CSV as people and spreadsheets save it.

use meshvm_formats::{ColumnType, CsvOptions, DecimalSeparator, FileFormat, FileOptions, QuoteStyle};

use crate::records::import_bytes;

pub(crate) async fn import_csv(text: &str, csv: &CsvOptions) -> (String, Option<String>) {
    let options = FileOptions { format: Some(FileFormat::Csv), csv: csv.clone(), ..Default::default() };
    import_bytes(text.as_bytes(), &options).await
}

/// Returns the JSON values of a column `x` with `cells`, or the error.
pub(crate) async fn convert_column(delimiter: char, cells: &[&str], options: &CsvOptions) -> Result<String, String> {
    let rows = cells.iter().enumerate().map(|(key, cell)| format!("p{delimiter}{key}{delimiter}\"{cell}\"\n"));
    let text = format!("partition{delimiter}key{delimiter}x\n{}", rows.collect::<String>());
    let (records, error) = import_csv(&text, options).await;
    let values = records.lines().map(|line| line.split_once("\"x\":").unwrap().1.strip_suffix("}}").unwrap());
    error.map_or(Ok(values.collect::<Vec<_>>().join(" ")), Err)
}

#[tokio::test]
async fn saved_forms_give_the_same_records() {
    let expected = concat!(
        r#"{"partition":"m1","key":"007","value":{"kg":1.5,"note":"a, b; c"}}"#,
        "\n",
        r#"{"partition":"m1","key":"8","value":{"kg":2.0,"note":""}}"#,
        "\n"
    );
    let options =
        CsvOptions { partition_column: Some("manifest".into()), key_column: Some("id".into()), ..Default::default() };
    for text in [
        "manifest,id,kg,note\nm1,007,1.5,\"a, b; c\"\nm1,8,2,\n",
        "\u{feff}Manifest,ID,kg,note\r\nm1,007,1.5,\"a, b; c\"\r\nm1,8,2,",
        "sep=;\rmanifest;id;kg;note\rm1;007;1,5;\"a, b; c\"\rm1;8;2;\r",
        "Parcels, January\n\nmanifest\tid\tkg\tnote\n\t\t\t\nm1\t007\t1.5\ta, b; c\n\nm1\t8\t2\t\n\n",
        ", manifest , id , kg , note ,\n, m1 , 007 , 1.5 ,\"a, b; c\",\n, m1 , 8 , 2 , ,\n",
        "manifest|id|kg|note\nm1|007|1.5|a, b; c\nmanifest|id|kg|note\nm1|8|2|\n",
    ] {
        assert_eq!(import_csv(text, &options).await, (expected.to_owned(), None), "{text:?}");
    }
}

#[tokio::test]
async fn decimal_column_keeps_every_digit() {
    let options = CsvOptions { column_types: vec![("x".into(), ColumnType::Decimal)], ..Default::default() };
    let values = convert_column(';', &["1.234,50", "", "-0,10", "7", "90071992547409,93"], &options).await;
    assert_eq!(values.as_deref(), Ok(r#""1234.50" null "-0.10" "7" "90071992547409.93""#));
    for cells in [["1,234", "5"], ["1.50", "n/a"], ["1.50", "1e"]] {
        assert!(convert_column(';', &cells, &options).await.is_err(), "{cells:?}");
    }
}

#[tokio::test]
async fn column_has_one_inferred_type() {
    let cases: [(char, &[&str], &str); 20] = [
        (',', &["(4.25)", "7.50-", "3"], "-4.25 -7.5 3.0"),
        (',', &["(1)", "2-"], r#""(1)" "2-""#),
        (',', &["340000000000000001.0", "1.5"], r#""340000000000000001.0" "1.5""#),
        (',', &["9007199254740993", "1.5"], r#""9007199254740993" "1.5""#),
        (',', &["1.0e-400", "1.5"], r#""1.0e-400" "1.5""#),
        (',', &["0.30000000000000004", "0.10000000000000001", "0.00"], "0.30000000000000004 0.1 0.0"),
        (',', &["-41.25", "+60.00"], "-41.25 60.0"),
        (',', &["-41", "+60"], "-41 60"),
        (',', &["+49.301234567", "1.5"], r#""+49.301234567" "1.5""#),
        (',', &["12", "", "-3"], "12 null -3"),
        (',', &["12345", "01234"], r#""12345" "01234""#),
        (',', &["1", "9400100000000000000000"], r#""1" "9400100000000000000000""#),
        (',', &["+4930123", "1"], r#""+4930123" "1""#),
        (',', &["12E3", "1"], r#""12E3" "1""#),
        (',', &["1.234", "2", "1.5E-3", ".5"], "1.234 2.0 0.0015 0.5"),
        (',', &["1,234.5", "1,234"], "1234.5 1234.0"),
        (';', &["1.234,5", "1.234"], "1234.5 1234.0"),
        (';', &["0.125", "1.250"], "0.125 1.25"),
        (',', &["TRUE", "false", ""], "true false null"),
        (',', &["01/02/2024", "NaN", ""], r#""01/02/2024" "NaN" """#),
    ];
    for (delimiter, cells, expected) in cases {
        assert_eq!(convert_column(delimiter, cells, &CsvOptions::default()).await.as_deref(), Ok(expected));
    }
}

#[tokio::test]
async fn ambiguous_number_needs_an_option() {
    let comma = CsvOptions { decimal_separator: Some(DecimalSeparator::Comma), ..Default::default() };
    for (delimiter, cell, expected) in [(';', "1.234", "5 1234"), (',', "1,234", "5.0 1.234"), (',', "1,2", "5.0 1.2")]
    {
        let error = convert_column(delimiter, &["5", cell], &CsvOptions::default()).await.unwrap_err();
        assert!(error.contains(&format!("line 3: {cell:?}")) && error.contains("--decimal-separator"), "{error}");
        assert_eq!(convert_column(delimiter, &["5", cell], &comma).await.as_deref(), Ok(expected));
    }
}

#[tokio::test]
async fn declared_type_replaces_the_inferred_one() {
    let cases =
        [(ColumnType::Str, "12", r#""12""#), (ColumnType::Int, "007", "7"), (ColumnType::Json, "[1,\n2]", "[1,2]")];
    for (column_type, cell, expected) in cases {
        let options = CsvOptions { column_types: vec![("X".into(), column_type)], ..Default::default() };
        assert_eq!(convert_column(',', &[cell], &options).await.as_deref(), Ok(expected));
    }
}

#[tokio::test]
async fn cell_beyond_the_sample_that_breaks_the_type_is_refused() {
    let rows = format!("p,k,1,{}\n", "y".repeat(10_000)).repeat(1000);
    let (_, error) = import_csv(&format!("partition,key,x,y\n{rows}p,k,01234,\n"), &CsvOptions::default()).await;
    let error = error.unwrap();
    assert!(error.contains(r#"line 1002: "01234""#) && error.contains("--column-type 'x=str'"), "{error}");
}

#[tokio::test]
async fn invalid_row_is_reported_on_its_line_after_the_rows_before_it_are_stored() {
    let long_key = format!("p,{},1", "k".repeat(2000));
    let cases = [
        ("p,k", "the row has 2 cells, but the header has 3"),
        ("p,k,1,2", "the row has 4 cells"),
        ("p,,1", "the key column \"key\" is empty"),
        ("p,9.40011E+21,1", "a spreadsheet has rounded"),
        ("p,k,\"open", "a quote is never closed"),
        (&long_key, "the limit is 1024"),
    ];
    for (row, expected) in cases {
        let text = format!("partition,key,x\r\np,a,\"two\r\nlines\"\r\n\r\n{row}\r\np,z,1\r\n");
        let (records, error) = import_csv(&text, &CsvOptions::default()).await;
        let error = error.unwrap();
        assert!(error.contains("line 5: ") && error.contains(expected), "{error}");
        assert_eq!(records, "{\"partition\":\"p\",\"key\":\"a\",\"value\":{\"x\":\"two\\r\\nlines\"}}\n");
    }
}

#[tokio::test]
async fn key_in_scientific_notation_is_accepted_as_declared_text() {
    let options = CsvOptions { column_types: vec![("key".into(), ColumnType::Str)], ..Default::default() };
    let (records, error) = import_csv("partition,key\np,1E+5\n", &options).await;
    assert!(records.contains(r#""key":"1E+5""#), "{error:?}");
}

#[tokio::test]
async fn invalid_header_names_its_cause() {
    let long_header = format!("partition,key,{}\np,k,1\n", "x".repeat(256 << 10));
    for (text, expected) in [
        ("a,b\n1,2\n", "--partition-column"),
        (&long_header, "the first 256 KiB"),
        ("account1;t1;-3,50\n", "--columns"),
        ("partition,key,x,y\np,a,1,2\nkey,partition,y,x\nb,p,2,1\n", "line 3: the row is a second header"),
    ] {
        let error = import_csv(text, &CsvOptions::default()).await.1.unwrap();
        assert!(error.contains(expected), "{error}");
    }
}

/// Returns the values of the records, or the error.
pub(crate) async fn import_values(text: &str, options: &CsvOptions) -> Result<String, String> {
    let (records, error) = import_csv(text, options).await;
    let values = records.lines().map(|line| line.split_once("\"value\":").unwrap().1.strip_suffix('}').unwrap());
    error.map_or(Ok(values.collect()), Err)
}

#[tokio::test]
async fn irregular_files_are_read() {
    for (text, expected) in [
        ("\u{feff}partition,key,x\np,1,1\n\u{feff}\"Partition\",Key,X\np,2,2\n", r#"{"x":1}{"x":2}"#),
        ("partition,key,x,x,column_4\np,1,1,2,3\n", r#"{"x":1,"column_4_":2,"column_4":3}"#),
        (
            "partition,key,x,note\np,1,5\np,2,7\np,3,8,late\n",
            r#"{"x":5,"note":""}{"x":7,"note":""}{"x":8,"note":"late"}"#,
        ),
        ("partition,key,x\np,1,5,\np,2,7,\n", r#"{"x":5}{"x":7}"#),
        ("partition, key, x, y\n\"p\", \"1\", \"500\" , \"a, b\"\n", r#"{"x":500,"y":"a, b"}"#),
        (
            "\"Parcels\" of May\npartition,key,x\np,1,27\" screen\np,2,\"\"\"a\"\"\"\n",
            r#"{"x":"27\" screen"}{"x":"\"a\""}"#,
        ),
        ("partition\tkey\tx\np\t1\t\"Big\" box\n", r#"{"x":"\"Big\" box"}"#),
        ("partition,key,x\np,1,\"Acme\nDock 1, Kiel, DE\"\n", r#"{"x":"Acme\nDock 1, Kiel, DE"}"#),
    ] {
        assert_eq!(import_values(text, &CsvOptions::default()).await.as_deref(), Ok(expected), "{text:?}");
    }
}

#[tokio::test]
async fn stray_quote_or_delimiter_is_refused() {
    for (text, expected) in [
        (
            "partition,key,x\np,1,\"screen 27\"\"\np,2,\"cable\"\n",
            r#"line 2: the text "cable\"" follows a closing quote on line 3"#,
        ),
        ("partition,key,x\np,1,\"27\" screen\"\n", "follows a closing quote"),
        (
            "partition\tkey\tx\ty\np\t1\t\"fragile\t1\np\t2\tplain\t2\np\t3\t12\"\t3\n",
            "line 2: a quoted cell extends to line 4",
        ),
        ("partition,key,x\r\np,1,\"fragile\r\np,2,12\"\r\n", "line 2: a quoted cell extends to line 3"),
        ("partition,key,name,city\np,1,Nordfracht,Kiel\np,2,Acme, Inc.,\n", "line 3: the row has 5 cells"),
    ] {
        let error = import_values(text, &CsvOptions::default()).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn options_decide_how_cells_are_read() {
    let default = CsvOptions::default;
    let ambiguous_text = "partition,key,x\np,1,\"a\np,2,b\"\n";
    let columns = ["partition", "key", "x", "y"].map(str::to_owned).into();
    for (options, text, expected) in [
        (CsvOptions { quote_style: Some(QuoteStyle::None), ..default() }, ambiguous_text, r#"{"x":"\"a"}{"x":"b\""}"#),
        (CsvOptions { quote_style: Some(QuoteStyle::Double), ..default() }, ambiguous_text, r#"{"x":"a\np,2,b"}"#),
        (CsvOptions { columns, ..default() }, "p;1;-3,50;a,b,c\n", r#"{"x":-3.5,"y":"a,b,c"}"#),
        (CsvOptions { allows_short_rows: true, ..default() }, "partition,key,x\np,1,5\np,2\n", r#"{"x":5}{"x":null}"#),
        (
            CsvOptions { null_markers: vec!["\\N".into()], ..default() },
            "partition,key,x,y\np,1,\\N,a\np,2,5,\\N\n",
            r#"{"x":null,"y":"a"}{"x":5,"y":null}"#,
        ),
    ] {
        assert_eq!(import_values(text, &options).await.as_deref(), Ok(expected), "{options:?}");
    }
}

#[tokio::test]
async fn declared_number_may_be_an_amount_in_one_currency() {
    let options = CsvOptions { column_types: vec![("x".into(), ColumnType::Decimal)], ..Default::default() };
    let values = convert_column(',', &["$15.00", "(4.25)", "7.50-", "-$1,200.00", "$ (3.00)"], &options).await;
    assert_eq!(values.as_deref(), Ok(r#""15.00" "-4.25" "-7.50" "-1200.00" "-3.00""#));
    assert_eq!(convert_column(';', &["1 234,50 EUR"], &options).await.as_deref(), Ok(r#""1234.50""#));
    for cell in ["€2.00", "(-2.00)", "(2.00", "2.00 CR", "2.00 kg", "-2.00-", "2-3", "$"] {
        let error = convert_column(',', &["$1.00", cell], &options).await.unwrap_err();
        assert!(error.contains(&format!("line 3: {cell:?}")), "{error}");
    }
}

#[tokio::test]
async fn undecodable_bytes_are_refused() {
    let utf_16 = "\u{feff}partition,key\np,a\np,".encode_utf16().chain([0xd800, 10]).flat_map(u16::to_le_bytes);
    for (content, encoding) in
        [(b"partition,key\np,a\np,k\xff\n".to_vec(), "Shift_JIS"), (utf_16.collect(), "UTF-16LE")]
    {
        let options =
            FileOptions { format: Some(FileFormat::Csv), encoding: Some(encoding.into()), ..Default::default() };
        let (records, error) = import_bytes(&content, &options).await;
        assert!(error.as_ref().unwrap().contains(&format!("line 3: the text is not valid {encoding}")), "{error:?}");
        assert_eq!(records.lines().count(), 1);
    }
}

#[tokio::test]
async fn quoted_lines_span_blocks() {
    let cell = "a line of text\r\n".repeat(3000) + "end";
    let rows: String = (100..350).map(|key| format!("p,{key},\"{cell}\"\r\n")).collect();
    let (records, error) = import_csv(&format!("partition,key,x\r\n{rows}p\r\n"), &CsvOptions::default()).await;
    let format_record = |key| format!("{{\"partition\":\"p\",\"key\":\"{key}\",\"value\":{{\"x\":{cell:?}}}}}\n");
    assert!(records == (100..350).map(format_record).collect::<String>());
    assert!(error.as_ref().unwrap().contains(&format!("line {}: ", 2 + 250 * 3001)), "{error:?}");
}

#[tokio::test]
async fn quoted_text_keeps_its_white_space() {
    let cells = ["  17 A", "a\r\nb\r\n", " ", "\u{a0}x\t", " \"\"a\"\" "];
    let values = convert_column(',', &cells, &CsvOptions::default()).await;
    assert_eq!(values.unwrap(), "\"  17 A\" \"a\\r\\nb\\r\\n\" \" \" \"\u{a0}x\\t\" \" \\\"a\\\" \"");
    assert_eq!(convert_column(',', &[" 17", " "], &CsvOptions::default()).await.unwrap(), "17 null");
    let (records, _) = import_csv("partition,key\np,\"a \"\np, a \np, \" a\" \n", &CsvOptions::default()).await;
    let format_record = |key| format!("{{\"partition\":\"p\",\"key\":\"{key}\",\"value\":{{}}}}\n");
    assert_eq!(records, [" a", "a", "a "].map(format_record).concat());
}

#[tokio::test]
async fn quoted_null_marker_is_text_except_among_other_types() {
    let options = CsvOptions { null_markers: vec!["NA".into(), String::new()], ..Default::default() };
    let text = "partition,key,country,grams\n\"NA\",1,\"NA\",\"NA\"\np,2,NA,5\np,3,\"\",\"\"\np,4,,\n";
    let expected = [
        r#"{"partition":"NA","key":"1","value":{"country":"NA","grams":null}}"#,
        r#"{"partition":"p","key":"2","value":{"country":null,"grams":5}}"#,
        r#"{"partition":"p","key":"3","value":{"country":"","grams":null}}"#,
        r#"{"partition":"p","key":"4","value":{"country":null,"grams":null}}"#,
    ];
    assert_eq!(import_csv(text, &options).await, (expected.join("\n") + "\n", None));
}
