//! The options that say how to read a file of records or inputs.

use clap::{Args, ValueEnum};
use meshvm_client::{ColumnType, CsvOptions, DecimalSeparator, FileFormat, FileOptions, parse_column_type};

#[derive(Args)]
#[command(next_help_heading = "File options")]
pub(crate) struct FileArguments {
    /// [default: csv if the name ends in .csv or .tsv or a CSV option is given, else jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// Text encoding, such as windows-1252 [default: UTF-8, or what a byte order mark says]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    /// CSV: replaces the inferred type of a column by str, int, float, decimal (exact, for money), bool or json;
    /// repeatable
    #[arg(long, value_name = "COLUMN=TYPE", value_parser = parse_column_type)]
    column_type: Vec<(String, ColumnType)>,
    /// CSV: "." or ","; needed only where numbers are ambiguous
    #[arg(long, value_name = "CHARACTER")]
    decimal_separator: Option<DecimalSeparator>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Jsonl,
    Csv,
}

impl FileArguments {
    /// Adds these options to `columns`, which names the identifying columns.
    pub(crate) fn into_options(self, columns: CsvOptions) -> FileOptions {
        let format = self.format.map(|format| match format {
            Format::Jsonl => FileFormat::JsonLines,
            Format::Csv => FileFormat::Csv,
        });
        let csv = CsvOptions { column_types: self.column_type, decimal_separator: self.decimal_separator, ..columns };
        FileOptions { format, encoding: self.encoding, csv }
    }
}
