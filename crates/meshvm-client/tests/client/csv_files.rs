//! CSV as people and spreadsheets save it.

use meshvm_client::{ColumnType, CsvOptions, DecimalSeparator, FileFormat, FileOptions};

use crate::mock_cluster::import_bytes;

async fn import_csv(text: &str, csv: &CsvOptions) -> (String, Option<String>) {
    let options = FileOptions { format: Some(FileFormat::Csv), encoding: None, csv: csv.clone() };
    import_bytes(text.as_bytes(), &options).await
}

/// Returns the JSON values of a column `x` with `cells`, or the error.
async fn convert_column(delimiter: char, cells: &[&str], options: &CsvOptions) -> Result<String, String> {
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
    let cases: [(char, &[&str], &str); 11] = [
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
        ("partition,key,x,x\n", "\"x\" more than once"),
    ] {
        let error = import_csv(text, &CsvOptions::default()).await.1.unwrap();
        assert!(error.contains(expected), "{error}");
    }
}
