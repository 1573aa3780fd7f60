//! Replacement templates, with `\1`, `\g<name>` and character escapes.

use super::pattern::CompiledPattern;
use super::syntax::convert_control_escape;
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::specification::take_if;
use crate::library::number::parse::parse_plain_digits;
use crate::library::text::unicode;

pub(super) struct Template {
    /// Each group reference with the literal text before it.
    references: Vec<(String, usize)>,
    suffix: String,
}

impl Template {
    pub(super) fn parse(heap: &Heap, source: &str, pattern: &CompiledPattern) -> Result<Self> {
        heap.charge(10 + 2 * source.len())?;
        let (mut references, mut literal, mut rest) = (Vec::new(), String::new(), source);
        while let Some((before, escape)) = rest.split_once('\\') {
            heap.charge(10 + pattern.group_names.len())?;
            heap.check_size(references.len() * size_of::<(String, usize)>())?;
            literal.push_str(before);
            rest = escape;
            // `distance` counts from the backslash.
            let fail = |message: &str, distance: usize| {
                let position = source[..source.len() - escape.len()].chars().count() - 1 + distance;
                exception!(RegexError, "{message} at position {position}")
            };
            let count_digits =
                |count_max, radix| escape.chars().take(count_max).take_while(|digit| digit.is_digit(radix)).count();
            let (group, distance) = match take_if(&mut rest, |_| true)
                .ok_or_else(|| fail("bad escape (end of pattern)", 0))?
            {
                'g' => {
                    let name;
                    (name, rest) = (rest.strip_prefix('<').ok_or_else(|| fail("missing <", 2))?.split_once('>'))
                        .ok_or_else(|| fail("missing >, unterminated name", 3))?;
                    (resolve_group_name(name, pattern)?, 3)
                }
                first @ '0'..='7' if first == '0' || count_digits(3, 8) == 3 => {
                    let digits;
                    (digits, rest) = escape.split_at(count_digits(3, 8));
                    let byte = u8::from_str_radix(digits, 8);
                    literal.push(
                        byte.map_err(|_| fail(&format!("octal escape value \\{digits} outside of range 0-0o377"), 0))?
                            .into(),
                    );
                    continue;
                }
                '1'..='9' => {
                    let digits;
                    (digits, rest) = escape.split_at(count_digits(2, 10));
                    (resolve_group_name(digits, pattern)?, 1)
                }
                letter if letter.is_ascii_alphabetic() => {
                    literal.push(
                        convert_control_escape(letter).ok_or_else(|| fail(&format!("bad escape \\{letter}"), 0))?,
                    );
                    continue;
                }
                other => {
                    literal.extend((other != '\\').then_some('\\').into_iter().chain([other]));
                    continue;
                }
            };
            if group > pattern.group_names.len() {
                return Err(fail(&format!("invalid group reference {group}"), distance));
            }
            references.push((std::mem::take(&mut literal), group));
        }
        Ok(Template { references, suffix: literal + rest })
    }

    pub(super) fn expand<'a>(
        &self,
        heap: &Heap,
        read_group: impl Fn(usize) -> Result<&'a str>,
        output: &mut String,
    ) -> Result<()> {
        for (literal, group) in &self.references {
            heap.append_to_buffer(output, literal)?;
            heap.append_to_buffer(output, read_group(*group)?)?;
        }
        heap.append_to_buffer(output, &self.suffix)
    }
}

fn resolve_group_name(name: &str, pattern: &CompiledPattern) -> Result<usize> {
    match parse_plain_digits(name.as_bytes()) {
        Some(number) => Ok(number as usize),
        None if unicode::is_identifier(name) => {
            pattern.find_group(name.as_bytes()).ok_or_else(|| exception!(IndexError, "unknown group name '{name}'"))
        }
        None => Err(unsupported!("the group reference \\g<{name:.40}> is neither a number nor a name")),
    }
}
