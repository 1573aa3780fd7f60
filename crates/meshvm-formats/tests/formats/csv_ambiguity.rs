//! CSV whose first rows do not decide how the others are read.

use meshvm_formats::{ColumnType, CsvOptions};

use crate::csv_files::{convert_column, import_csv, import_values};

fn create_options(columns: &[&str]) -> CsvOptions {
    let columns = columns.iter().map(|&column| column.to_owned()).collect();
    CsvOptions { partition_template: "p".parse().ok(), columns, ..Default::default() }
}

/// Returns the last value of a column `x` that has `sampled_cell` throughout the sample, and `late_cells` after it.
async fn convert_late_cells(
    sampled_cell: &str,
    late_cells: &[&str],
    column_type: Option<ColumnType>,
) -> Result<String, String> {
    let sample = format!("a;{sampled_cell};{}\n", "y".repeat(100_000)).repeat(98);
    let rows: String = late_cells.iter().map(|cell| format!("a;{cell};\n")).collect();
    let column_types = Vec::from_iter(column_type.map(|column_type| ("x".to_owned(), column_type)));
    import_values(&format!("key;x;\n{sample}{rows}"), &CsvOptions { column_types, ..create_options(&[]) }).await
}

#[tokio::test]
async fn late_cell_is_refused_if_the_sample_left_its_decimal_separator_undecided() {
    let decimal = Some(ColumnType::Decimal);
    for (sampled_cell, cell, column_type) in
        [("2", "1,250", None), ("2", "1.250", Some(ColumnType::Float)), ("", "1,250", decimal), ("2", "1.000", None)]
    {
        let error = convert_late_cells(sampled_cell, &[cell], column_type).await.unwrap_err();
        assert!(error.contains(&format!("line 100: {cell:?}")) && error.contains("--decimal-separator"), "{error}");
    }
    assert_eq!(convert_late_cells("2,5", &["1,250"], None).await.as_deref(), Ok(r#"{"x":1.25}"#));
    let error = convert_late_cells("2", &["1.25", "1,25"], decimal).await.unwrap_err();
    assert!(error.contains("line 101: ") && error.contains("--decimal-separator"), "{error}");
}

#[tokio::test]
async fn late_cells_cannot_mix_currencies() {
    let error = convert_late_cells("2", &["$1", "€1"], Some(ColumnType::Decimal)).await.unwrap_err();
    assert!(error.contains(r#"line 101: "€1""#) && error.contains("the currency $"), "{error}");
}

#[tokio::test]
async fn dotted_code_is_not_read_as_an_integer() {
    let options = CsvOptions::default();
    for (delimiter, cell) in
        [(',', "10.120.130.140"), (',', "123.456.789"), (';', "10.120.130.140"), (';', "192.168.001.001")]
    {
        let error = convert_column(delimiter, &["0", cell], &options).await.unwrap_err();
        assert!(error.contains("--column-type 'x=str'"), "{error}");
    }
    assert_eq!(convert_column(';', &["1.234.567"], &options).await.as_deref(), Ok("1234567"));
}

#[tokio::test]
async fn delimiter_of_a_file_without_a_header_follows_from_all_rows() {
    let options = create_options(&["key", "x"]);
    for (text, expected) in [
        ("a,fragile; keep dry\nb,ok\n", r#"{"x":"fragile; keep dry"}{"x":"ok"}"#),
        ("a,HAM|RTM\nb,ok\n", r#"{"x":"HAM|RTM"}{"x":"ok"}"#),
        ("a,fragile; keep dry\n", r#"{"x":"fragile; keep dry"}"#),
        ("a;1,5\nb;2,5\n", r#"{"x":1.5}{"x":2.5}"#),
        ("Smith, J.;42\n", r#"{"x":42}"#),
        ("a\tb,c\n", r#"{"x":"b,c"}"#),
        ("a;\"b,c\"\n", r#"{"x":"b,c"}"#),
    ] {
        assert_eq!(import_values(text, &options).await.as_deref(), Ok(expected), "{text:?}");
    }
    for (text, expected) in [
        ("a,HAM|RTM\nb,RTM|HAM\n", "the delimiter could be"),
        ("1,25;30\n", "the delimiter could be"),
        ("a,b,c\nd,e,f\n", "the row has 3 cells"),
    ] {
        let error = import_values(text, &options).await.unwrap_err();
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}

#[tokio::test]
async fn decimal_commas_are_not_the_delimiter_if_too_few_columns_are_listed() {
    for text in ["a;1,5;2\nb;3,5;4\n", "a|1,5|2\n", "a;1,5 kg;2\n", "a; 1,5; 2\n", "a\t1,5\t2\nb\t3,5\t4\n"] {
        let error = import_values(text, &create_options(&["key", "x"])).await.unwrap_err();
        assert!(error.contains("the row has 3 cells"), "{text:?}: {error}");
    }
    for (text, expected) in [("a,b;c;d\n", r#"{"x":"b;c;d"}"#), ("DHL|HAM|1,5\n", r#"{"x":5}"#)] {
        assert_eq!(import_values(text, &create_options(&["key", "x"])).await.as_deref(), Ok(expected), "{text:?}");
    }
}

#[tokio::test]
async fn cell_that_resembles_the_only_title_is_not_dropped() {
    for (text, columns) in [("key\nDE\nKEY\n", &[][..]), ("DE\nKEY\n", &["key"])] {
        assert_eq!(import_values(text, &create_options(columns)).await.as_deref(), Ok("{}{}"), "{text:?}");
    }
    let error = import_csv("key\nDE\nkey\n", &create_options(&[])).await.1.unwrap();
    assert!(error.contains("line 3: ") && error.contains("repeated header"), "{error}");
}

#[tokio::test]
async fn title_that_equals_the_key_column_is_not_the_header() {
    for title in ["Key;;\n;;\n", "Key\nMarch\n\n"] {
        let values = import_values(&format!("{title}x;Key;y\n1;a;2\n"), &create_options(&[])).await;
        assert_eq!(values.as_deref(), Ok(r#"{"x":1,"y":2}"#), "{title:?}");
    }
    let error = import_values("Key;March;\nx;Key;y\n1;a;2\n", &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 2: the row is a second header"), "{error}");
}

#[tokio::test]
async fn data_rows_above_the_header_are_not_skipped_as_titles() {
    for text in [
        "1,2,3\nb,,\nkey,x,y\n",
        "1,2,\"3\n4\"\nkey,x,y\n",
        "1,2,3,\nkey,x,y\n",
        "1,2,\"3\n\n4\"\nkey,x,y\n",
        "1,2,,4\nkey,x,y,z\n",
        "1,2,3\nkey,x,y\nz,2,3\n",
        "1,2\n2,2\nkey,x\nz,2\n",
        "1\n2\n3\nkey\n",
    ] {
        let error = import_values(text, &create_options(&[])).await.unwrap_err();
        assert!(error.contains("above the header"), "{text:?}: {error}");
    }
    for text in
        ["Parcels, May\nkey,x\nz,2\n", "Depot,Kiel\nMonth,May\n,\nkey,x\nz,2\n", "Parcels,\nMay,\nKiel,\nkey,x\nz,2\n"]
    {
        assert_eq!(import_values(text, &create_options(&[])).await.as_deref(), Ok(r#"{"x":2}"#), "{text:?}");
    }
}

#[tokio::test]
async fn second_header_that_shares_only_the_key_columns_is_refused() {
    for (names, row, options) in [("partition,key", "p,a", CsvOptions::default()), ("key", "a", create_options(&[]))] {
        let text = format!("{names},status,carrier\n{row},ok,DHL\n{names},name,city\n{row},Ada,Kiel\n");
        let error = import_values(&text, &options).await.unwrap_err();
        assert!(error.contains("line 3: the row is a second header"), "{error}");
    }
}

#[tokio::test]
async fn second_header_with_the_key_title_in_another_case_is_refused() {
    assert_eq!(import_values("key,x\nKey,3\n", &create_options(&[])).await.as_deref(), Ok(r#"{"x":3}"#));
    let error = import_values("key,city\na,Oslo\nKey,Status\n", &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 3: the row is a second header"), "{error}");
}

#[tokio::test]
async fn second_header_with_numeric_titles_is_refused() {
    assert_eq!(import_values("key,2024\nkey,5\n", &create_options(&[])).await.as_deref(), Ok(r#"{"2024":5}"#));
    for (text, options) in [
        ("key,202401,202402\na,1,2\nkey,202403,202404\n", create_options(&[])),
        ("partition,key,total\np,a,1\npartition,key,2024\n", CsvOptions::default()),
        ("key,9\na,1\nkey,10\n", create_options(&[])),
        ("key,31.12.2024\na,1\nkey,1.1.2025\n", create_options(&[])),
    ] {
        let error = import_values(text, &options).await.unwrap_err();
        assert!(error.contains("line 3: the row is a second header"), "{error}");
    }
}

#[tokio::test]
async fn second_header_with_another_delimiter_is_refused() {
    for header in ["key,count,bin", "Count\tKey"] {
        let text = format!("key;count;bin\na;1;7\n{header}\nb,2,8\nc,3,9\n");
        let error = import_values(&text, &create_options(&[])).await.unwrap_err();
        assert!(error.contains("line 3: the row is a second header with another delimiter"), "{error}");
    }
}

#[tokio::test]
async fn titles_of_a_second_file_are_refused() {
    let (titles, table) = ("Stock,,\nPrinted,2024-01-31,\n\n", "key,count,bin\na,1,7\n");
    let error = import_values(&[titles, table, titles, table].concat(), &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 6: the rows up to the repeated header on line 9"), "{error}");
    let values = import_values(&[titles, table, table].concat(), &create_options(&[])).await;
    assert_eq!(values.as_deref(), Ok(r#"{"count":1,"bin":7}"#));
}

#[tokio::test]
async fn first_currency_in_file_order_is_that_of_the_column() {
    let rows = ["a;1\n".repeat(300_000), format!("a;$1;{}\n", " ".repeat(8 << 20)), "a;€1;\n".to_owned()];
    let options = CsvOptions { column_types: vec![("x".to_owned(), ColumnType::Int)], ..create_options(&[]) };
    let error = import_values(&format!("key;x;\n{}", rows.concat()), &options).await.unwrap_err();
    assert!(error.contains(r#"line 300003: "€1""#), "{error}");
}

#[tokio::test]
async fn fraction_that_cannot_continue_integer_titles_is_data() {
    for text in ["key,0,1\nkey,-0.75,0.125\n", "key,0,1\nkey,1.5,2\n", "key,1,2\nkey,0.5,1.5\n"] {
        assert!(import_values(text, &create_options(&[])).await.is_ok(), "{text:?}");
    }
    let error = import_values("key,9,10\na,1,2\nkey,10.5,11\n", &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 3: the row is a second header"), "{error}");
}

#[tokio::test]
async fn titles_of_a_second_file_are_refused_after_a_title_with_stray_quotes() {
    for title in ["\"Acme\" stock,,\n", "\"Acme stock,,\r\n", "\"Acme\nstock\",,\n\"\",\"\"\n"] {
        let text = format!("{title}key,x,y\na,1,2\nFebruary,,\nkey,x,y\nb,3,4\n");
        let error = import_values(&text, &create_options(&[])).await.unwrap_err();
        assert!(error.contains("look like its titles"), "{title:?}: {error}");
    }
}

#[tokio::test]
async fn second_header_with_both_delimiters_is_refused() {
    for text in ["key,net\na,1\nkey;price, net\nb;1,5\n", "key;net\na;1\nKey,price; net\n"] {
        let error = import_values(text, &create_options(&[])).await.unwrap_err();
        assert!(error.contains("line 3: the row is a second header with another delimiter"), "{error}");
    }
    for row in ["key|a,b", "key;1,b", "key;a,1", "a,key;net"] {
        assert!(import_values(&format!("key,net\n{row}\n"), &create_options(&[])).await.is_ok(), "{row}");
    }
}

#[tokio::test]
async fn cell_with_a_delimiter_and_a_title_is_data_outside_the_key_column() {
    for text in ["labels;key\nred, Key;a\n", "labels,key\nkey;red,a\n", "place\tkey\nBoise, KEY\ta\n"] {
        assert!(import_values(text, &create_options(&[])).await.is_ok(), "{text:?}");
    }
}

#[tokio::test]
async fn second_header_with_a_smaller_fraction_is_refused() {
    let error = import_values("key,9,10\na,1,2\nkey,7.5,8\n", &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 3: the row is a second header"), "{error}");
}

#[tokio::test]
async fn second_header_with_both_delimiters_is_refused_if_the_key_is_not_first() {
    let error = import_values("name,key\nx,a\nname;key;price, net\ny;b;2,5\n", &create_options(&[])).await.unwrap_err();
    assert!(error.contains("line 3: the row is a second header with another delimiter"), "{error}");
}

#[tokio::test]
async fn fraction_below_years_is_data() {
    assert!(import_values("key,2019,2020\nkey,12.5,13.5\n", &create_options(&[])).await.is_ok());
}

#[tokio::test]
async fn text_that_mentions_titles_is_data() {
    for row in ["missing; key; name,a", "missing;key;name,a", "key; name,a", "\"name;key\",a", "x,master; key"] {
        assert!(import_values(&format!("name,key\n{row}\n"), &create_options(&[])).await.is_ok(), "{row}");
    }
}
