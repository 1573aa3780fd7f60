//! Numbers, strings and f-strings.

use meshvm_vm::bytecode::Conversion;
use num_bigint::BigInt;
use ruff_python_ast::{
    ConversionFlag, ExprFString, ExprNumberLiteral, FStringPart, InterpolatedElement, InterpolatedStringElement, Number,
};
use ruff_text_size::{Ranged, TextRange};

use super::Lowerer;
use crate::ir::{Constant, Expression, ExpressionKind};
use crate::source::{Refusal, Result};

/// CPython's limit for a decimal literal.
const DIGIT_COUNT_MAX: usize = 4300;

/// Returns the value of `literal`, or with `is_negated` of `-literal`: the smallest int has no positive counterpart.
pub(super) fn convert_number(literal: &ExprNumberLiteral, is_negated: bool) -> Result<Constant> {
    match &literal.value {
        Number::Int(magnitude) => {
            let text = magnitude.to_string().replace('_', "").to_ascii_lowercase();
            let (digits, radix) = [("0x", 16), ("0o", 8), ("0b", 2)]
                .into_iter()
                .find_map(|(prefix, radix)| Some((text.strip_prefix(prefix)?, radix)))
                .unwrap_or((&text, 10));
            let magnitude = (digits.len() <= DIGIT_COUNT_MAX).then(|| BigInt::parse_bytes(digits.as_bytes(), radix));
            let magnitude = magnitude.flatten().ok_or_else(|| {
                Refusal::new(literal, format!("the int has more than {DIGIT_COUNT_MAX} digits"))
                    .with_help("compute it, or use `int(text, 16)`")
            })?;
            let value = if is_negated { -magnitude } else { magnitude };
            Ok(i64::try_from(&value).map_or_else(|_| Constant::BigInt(value.into()), Constant::Int))
        }
        Number::Float(value) => Ok(Constant::Float((if is_negated { -value } else { *value }).to_bits())),
        Number::Complex { .. } => Err(Refusal::unsupported(literal, "a complex number", "use a pair of floats")),
    }
}

/// Whether the text of a string literal has an escape from `\ud800` to `\udfff`.
fn has_surrogate_escape(text: &str) -> bool {
    let mut escapes = text.split("\\\\").flat_map(|part| part.split('\\').skip(1));
    escapes.any(|escape| {
        let digits = escape.strip_prefix('u').or_else(|| escape.strip_prefix("U0000")).and_then(|rest| rest.get(..4));
        digits.is_some_and(|digits| matches!(u16::from_str_radix(digits, 16), Ok(0xD800..=0xDFFF)))
    })
}

/// The parts of an f-string, with adjacent literal text joined.
#[derive(Default)]
struct FormattedParts {
    parts: Vec<Expression>,
    pending_text: String,
}

impl FormattedParts {
    fn flush_text(&mut self, line: u32) {
        if !self.pending_text.is_empty() {
            self.parts.push(Constant::Str(std::mem::take(&mut self.pending_text).into()).at_line(line));
        }
    }

    fn into_expression(mut self, line: u32) -> Expression {
        self.flush_text(line);
        if self.parts.len() > 1 {
            return ExpressionKind::Concatenate(self.parts).at_line(line);
        }
        self.parts.pop().unwrap_or_else(|| Constant::Str("".into()).at_line(line))
    }
}

impl<'a> Lowerer<'a> {
    /// Returns `value`, the decoded literal at `range`, unless the parser replaced a surrogate in it.
    pub(super) fn check_text(&self, value: &'a str, range: TextRange) -> Result<&'a str> {
        if value.contains(char::REPLACEMENT_CHARACTER)
            && self.get_file().is_some_and(|file| has_surrogate_escape(&file.source.text()[range]))
        {
            return Err(Refusal::unsupported(range, "a surrogate code point", "write the character as `\\U0001F600`"));
        }
        Ok(value)
    }

    pub(super) fn lower_formatted_string(&mut self, string: &'a ExprFString) -> Result<Expression> {
        let mut output = FormattedParts::default();
        for part in &string.value {
            match part {
                FStringPart::Literal(literal) => output.pending_text += self.check_text(literal, literal.range)?,
                FStringPart::FString(formatted) => self.lower_elements(&formatted.elements, &mut output)?,
            }
        }
        Ok(output.into_expression(self.find_line(string)))
    }

    fn lower_elements(&mut self, elements: &'a [InterpolatedStringElement], output: &mut FormattedParts) -> Result<()> {
        for element in elements {
            match element {
                InterpolatedStringElement::Literal(text) => {
                    output.pending_text += self.check_text(text, text.range())?
                }
                InterpolatedStringElement::Interpolation(field) => {
                    output.pending_text.extend(field.debug_text.as_ref().map(|text| text.as_str()));
                    let field = self.lower_field(field)?;
                    output.flush_text(field.line);
                    output.parts.push(field);
                }
            }
        }
        Ok(())
    }

    fn lower_field(&mut self, field: &'a InterpolatedElement) -> Result<Expression> {
        let line = self.find_line(field);
        let value = Box::new(self.lower_expression(&field.expression)?);
        let conversion = match field.conversion {
            ConversionFlag::None if field.debug_text.is_some() && field.format_spec.is_none() => Conversion::Repr,
            ConversionFlag::None => Conversion::None,
            ConversionFlag::Str => Conversion::Str,
            ConversionFlag::Repr => Conversion::Repr,
            ConversionFlag::Ascii => Conversion::Ascii,
        };
        let mut parts = FormattedParts::default();
        if let Some(specification) = &field.format_spec {
            self.lower_elements(&specification.elements, &mut parts)?;
        }
        let specification = Box::new(parts.into_expression(line));
        Ok(ExpressionKind::Format { value, conversion, specification }.at_line(line))
    }
}
