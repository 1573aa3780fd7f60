//! The forms in which an input holds its invoice.

use std::io::Write;

use serde::{Deserialize, Serialize};

pub(super) const LINE_WIDTH: usize = 32;
const CARRIERS: [&str; 3] = ["ups", "dhl", "postnord"];
const RECIPIENTS: [&str; 5] = ["Jürgen Müller", "Łucja Żółć", "Søren Ågård", "Ирина Петрова", "Ann Smith"];
const CITIES: [&str; 4] = ["Zürich", "Kraków", "東京", "Leeds"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InvoiceFormat {
    /// An ASCII str with `LINE_WIDTH` characters per line.
    #[default]
    FixedWidth,
    /// A list of dicts.
    Rows,
    /// A str of lines with semicolons, which is not ASCII.
    Text,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub(super) enum Invoice {
    Text(String),
    Rows(Vec<InvoiceLine>),
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct InvoiceLine {
    #[serde(rename = "parcel")]
    pub(super) parcel_index: u8,
    /// Modulo 4,000.
    #[serde(rename = "cents")]
    pub(super) billed_cents: u16,
}

impl InvoiceLine {
    fn parse_fixed_width(line: &[u8]) -> Option<Self> {
        let number = std::str::from_utf8(&line[..8]).ok()?.parse::<u32>().ok()?;
        Some(Self { parcel_index: (number / 1_000_000) as u8, billed_cents: (number % 4000) as u16 })
    }

    fn parse_text(line: &str) -> Option<Self> {
        let mut fields = line.split(';');
        let (parcel_index, amount) = (fields.next()?.parse().ok()?, fields.nth(2)?);
        Some(Self { parcel_index, billed_cents: amount.replace([' ', ',', '€'], "").parse().ok()? })
    }

    pub(super) fn get_carrier(self) -> &'static str {
        CARRIERS[usize::from(self.billed_cents) % CARRIERS.len()]
    }

    pub(super) fn get_recipient(self) -> &'static str {
        RECIPIENTS[usize::from(self.billed_cents) % RECIPIENTS.len()]
    }

    pub(super) fn get_city(self) -> &'static str {
        CITIES[usize::from(self.parcel_index) % CITIES.len()]
    }
}

impl Invoice {
    pub(super) fn parse_lines(self) -> Option<Vec<InvoiceLine>> {
        match self {
            Self::Rows(lines) => Some(lines),
            Self::Text(text) if text.ends_with('\n') => text.lines().map(InvoiceLine::parse_text).collect(),
            Self::Text(text) => text.as_bytes().chunks_exact(LINE_WIDTH).map(InvoiceLine::parse_fixed_width).collect(),
        }
    }
}

impl InvoiceFormat {
    /// Appends the JSON value of the invoice with the lines of `fixed_width`.
    pub(super) fn append_invoice(self, fixed_width: &[u8], output: &mut Vec<u8>) -> std::io::Result<()> {
        let lines = (fixed_width.chunks_exact(LINE_WIDTH))
            .filter_map(|line| Some((InvoiceLine::parse_fixed_width(line)?, line[8..16].escape_ascii())));
        match self {
            Self::FixedWidth => [b"\"", fixed_width, b"\""].into_iter().try_for_each(|part| output.write_all(part)),
            Self::Rows => {
                for (index, (line, reference)) in lines.enumerate() {
                    let (InvoiceLine { parcel_index, billed_cents }, carrier) = (line, line.get_carrier());
                    output.push(if index == 0 { b'[' } else { b',' });
                    write!(output, r#"{{"reference":"{reference}","carrier":"{carrier}","parcel":{parcel_index},"#)?;
                    write!(output, r#""cents":{billed_cents},"state":"new"}}"#)?;
                }
                output.write_all(b"]")
            }
            Self::Text => {
                output.push(b'"');
                for (line, reference) in lines {
                    write!(
                        output,
                        "{}; {} ;{};",
                        line.parcel_index,
                        line.get_recipient().to_lowercase(),
                        line.get_city()
                    )?;
                    write!(output, r" {},{:02} €;{reference}\n", line.billed_cents / 100, line.billed_cents % 100)?;
                }
                output.write_all(b"\"")
            }
        }
    }
}
