//! The file options of the command line, which are also those of HTTP and Python.

use clap::Args;

use super::{
    ColumnType, CsvOptions, DecimalSeparator, FileFormat, FileOptions, QuoteStyle, Template, parse_column_type,
};

#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "File options")]
pub struct FileArguments {
    /// jsonl, csv or parquet [default: by the extension; else csv if a column option is given and the text is not JSON]
    #[arg(long)]
    format: Option<FileFormat>,
    /// Text encoding, such as windows-1252 [default: UTF-8, or what a byte order mark says]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    /// Replaces the type of a column by str, int, float, decimal (exact, for money), bool or json;
    /// repeatable
    #[arg(long, value_name = "COLUMN=TYPE", value_parser = parse_column_type)]
    column_type: Vec<(String, ColumnType)>,
    /// CSV: "." or ","; needed only where numbers are ambiguous
    #[arg(long, value_name = "CHARACTER")]
    decimal_separator: Option<DecimalSeparator>,
    /// A text that stands for a missing value, such as NULL or \N; repeatable
    #[arg(long, value_name = "TEXT", alias = "null-marker", allow_hyphen_values = true)]
    null: Vec<String>,
    /// CSV: the names of all columns of a file without a header, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    columns: Vec<String>,
    /// CSV: "double" if quotes enclose cells, "none" if they are text; needed only where that is ambiguous
    #[arg(long, value_name = "STYLE")]
    quote: Option<QuoteStyle>,
    /// CSV: read the cells that any row omits at its end as empty
    #[arg(long)]
    allow_short_rows: bool,
}

impl FileArguments {
    /// Adds these options to `columns`, which names the identifying columns.
    pub fn into_options(self, columns: CsvOptions) -> FileOptions {
        let csv = CsvOptions {
            column_types: self.column_type,
            decimal_separator: self.decimal_separator,
            null_markers: self.null,
            columns: self.columns,
            quote_style: self.quote,
            allows_short_rows: self.allow_short_rows,
            ..columns
        };
        FileOptions { format: self.format, encoding: self.encoding, csv, ..FileOptions::default() }
    }
}

#[derive(Args, Clone, Debug, Default)]
pub struct ImportArguments {
    /// Set the fields of each row and keep the other fields of its record, creating the record as needed
    #[arg(long)]
    merge: bool,
    /// Names the source of these rows. Once this import has succeeded, no row of that writer's lower epochs is stored
    #[arg(long, value_name = "NAME", requires = "epoch", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    writer: Option<String>,
    /// A number that rises whenever the writer starts again; an import with a lower one is refused
    #[arg(long, value_name = "N", requires = "writer")]
    epoch: Option<u64>,
    /// The column with the partition [default: partition]
    #[arg(long, value_name = "COLUMN")]
    partition_column: Option<String>,
    /// The column with the key [default: key]
    #[arg(long, value_name = "COLUMN")]
    key_column: Option<String>,
    /// Builds the partition from columns, such as 'manifest/{manifest_id}'
    #[arg(long, value_name = "TEMPLATE", conflicts_with = "partition_column")]
    partition_template: Option<Template>,
    /// Builds the key from columns, such as 'parcel/{tracking}'
    #[arg(long, value_name = "TEMPLATE", conflicts_with = "key_column")]
    key_template: Option<Template>,
    /// Keep the columns of the partition and the key in the value too
    #[arg(long)]
    keep_key_columns: bool,
    #[command(flatten)]
    file_arguments: FileArguments,
}

impl ImportArguments {
    pub fn into_options(self) -> FileOptions {
        let options = self.file_arguments.into_options(CsvOptions {
            partition_column: self.partition_column,
            key_column: self.key_column,
            partition_template: self.partition_template,
            key_template: self.key_template,
            keeps_key_columns: self.keep_key_columns,
            ..Default::default()
        });
        FileOptions { is_merge: self.merge, writer_epoch: self.writer.zip(self.epoch), ..options }
    }
}
