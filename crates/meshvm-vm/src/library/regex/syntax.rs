//! Translates a pattern of Python's `re` into the `Hir` of `regex-syntax`.
//!
//! The two syntaxes differ in many details (`[[]`, `a{,2}`, `\<`, `[a&&b]`, `\w`, verbose mode), so the text is never
//! handed to the library's parser. Assertions keep Python's meaning because the matcher evaluates them itself.

use regex_syntax::hir::{Capture, Class, ClassUnicode, ClassUnicodeRange, Hir, Look, Repetition};

use crate::library::text::unicode;

pub(crate) const IGNORECASE: u32 = 2;
pub(crate) const MULTILINE: u32 = 8;
pub(crate) const DOTALL: u32 = 16;
pub(crate) const UNICODE: u32 = 32;
pub(crate) const VERBOSE: u32 = 64;
pub(crate) const ASCII: u32 = 256;

/// Stands for `$` without `MULTILINE`: the end, or before a final newline.
pub(super) const END_OR_FINAL_NEWLINE: Look = Look::EndCRLF;

const GROUP_DEPTH_MAX: usize = 40;
/// Never valid UTF-8. Unlike `Hir::fail`, it has the minimum length that `is_nullable` needs.
const UNMATCHABLE: [u8; 1] = [0xff];

#[derive(Debug)]
pub(super) enum PatternError {
    /// CPython refuses the pattern too.
    Invalid { message: String, position: usize },
    /// Names a construct that CPython accepts.
    Unsupported(&'static str),
}

type Result<T> = std::result::Result<T, PatternError>;

pub(super) struct ParsedPattern {
    pub(super) expression: Hir,
    /// The name of each group, starting with group 1.
    pub(super) group_names: Vec<Option<String>>,
    /// The given flags and the pattern's global inline flags.
    pub(super) flags: u32,
}

/// With `is_ascii_subject`, classes omit their other members, which makes the automaton much smaller.
pub(super) fn parse_pattern(pattern: &str, flags: u32, is_ascii_subject: bool) -> Result<ParsedPattern> {
    let mut parser = Parser { pattern, remaining: pattern, flags, group_names: Vec::new(), is_ascii_subject };
    let expression = parser.parse_alternation(0)?;
    if !parser.remaining.is_empty() {
        return Err(parser.fail("unbalanced parenthesis", 0));
    }
    Ok(ParsedPattern { expression, group_names: parser.group_names, flags: parser.flags })
}

enum Escape {
    Character(u32),
    Category(ClassUnicode),
}

struct Parser<'a> {
    pattern: &'a str,
    remaining: &'a str,
    flags: u32,
    group_names: Vec<Option<String>>,
    is_ascii_subject: bool,
}

impl<'a> Parser<'a> {
    fn parse_alternation(&mut self, depth: usize) -> Result<Hir> {
        let mut branches = vec![self.parse_sequence(depth, true)?];
        while self.accept("|") {
            branches.push(self.parse_sequence(depth, false)?);
        }
        if branches.len() > 1 {
            // `Hir::alternation` factors out a common prefix, which changes the priority of matches when the prefix
            // has alternatives. A last branch that never matches has no prefix in common.
            branches.push(Hir::literal(UNMATCHABLE));
        }
        Ok(Hir::alternation(branches))
    }

    fn parse_sequence(&mut self, depth: usize, is_first_branch: bool) -> Result<Hir> {
        let mut items = Vec::new();
        let mut repeat_error = Some("nothing to repeat");
        while !self.remaining.starts_with(['|', ')']) {
            let start = self.remaining;
            if let Some((min, max)) = self.parse_quantifier()? {
                if let Some(message) = repeat_error.replace("multiple repeat") {
                    return Err(self.fail_at(message, start));
                }
                let item = items.pop().expect("an item precedes the quantifier");
                items.push(self.build_repetition(item, min, max)?);
                continue;
            }
            let Some(character) = self.take_character() else { break };
            let mut is_assertion = false;
            let mut build_assertion = |look| {
                is_assertion = true;
                Hir::look(look)
            };
            let is_multiline = self.flags & MULTILINE != 0;
            let is_ascii = self.flags & ASCII != 0;
            items.push(match character {
                ' ' | '\t'..='\r' if self.flags & VERBOSE != 0 => continue,
                '#' if self.flags & VERBOSE != 0 => {
                    self.take_while(usize::MAX, |character| character != '\n');
                    continue;
                }
                '^' => build_assertion(if is_multiline { Look::StartLF } else { Look::Start }),
                '$' => build_assertion(if is_multiline { Look::EndLF } else { END_OR_FINAL_NEWLINE }),
                '\\' if self.accept("A") => build_assertion(Look::Start),
                '\\' if self.accept("Z") => build_assertion(Look::End),
                '\\' if self.accept("b") => build_assertion(if is_ascii { Look::WordAscii } else { Look::WordUnicode }),
                '\\' if self.accept("B") => {
                    build_assertion(if is_ascii { Look::WordAsciiNegate } else { Look::WordUnicodeNegate })
                }
                '\\' => match self.parse_escape(false)? {
                    Escape::Character(code) => self.build_literal(code),
                    Escape::Category(class) => self.build_class(class),
                },
                '.' => {
                    let mut class = create_class(if self.flags & DOTALL != 0 { &[] } else { &[('\n', '\n')] });
                    class.negate();
                    self.build_class(class)
                }
                '[' => self.parse_class(start)?,
                '(' => match self.parse_group(start, depth, depth == 0 && is_first_branch && items.is_empty())? {
                    Some(group) => group,
                    None => continue,
                },
                _ => self.build_literal(character.into()),
            });
            repeat_error = is_assertion.then_some("nothing to repeat");
        }
        Ok(Hir::concat(items))
    }

    fn parse_quantifier(&mut self) -> Result<Option<(u32, Option<u32>)>> {
        let start = self.remaining;
        match self.take_character() {
            Some('*') => return Ok(Some((0, None))),
            Some('+') => return Ok(Some((1, None))),
            Some('?') => return Ok(Some((0, Some(1)))),
            Some('{') if !self.remaining.starts_with('}') => {
                let take_digits = |parser: &mut Self| parser.take_while(usize::MAX, |digit| digit.is_ascii_digit());
                let min = take_digits(self);
                let max = if self.accept(",") { take_digits(self) } else { min };
                if self.accept("}") {
                    let parse_count = |digits: &str| match digits.parse() {
                        _ if digits.is_empty() => Ok(None),
                        Ok(count @ ..=65_535) => Ok(Some(count)),
                        _ => Err(PatternError::Unsupported("a repetition count above 65535")),
                    };
                    let (min, max) = (parse_count(min)?.unwrap_or(0), parse_count(max)?);
                    if max.is_some_and(|max| max < min) {
                        return Err(self.fail_at("min repeat greater than max repeat", &start[1..]));
                    }
                    return Ok(Some((min, max)));
                }
            }
            _ => {}
        }
        self.remaining = start;
        Ok(None)
    }

    fn build_repetition(&mut self, item: Hir, min: u32, max: Option<u32>) -> Result<Hir> {
        if self.accept("+") {
            return Err(PatternError::Unsupported("a possessive quantifier"));
        }
        // CPython runs one extra empty iteration of such a loop, which an automaton cannot reproduce.
        if max.is_none_or(|max| max > 1) && is_nullable(&item) {
            return Err(PatternError::Unsupported("repeating a group that can match the empty string"));
        }
        Ok(Hir::repetition(Repetition { min, max, greedy: !self.accept("?"), sub: Box::new(item) }))
    }

    /// Returns `None` for a comment or global flags.
    fn parse_group(&mut self, start: &str, depth: usize, is_pattern_start: bool) -> Result<Option<Hir>> {
        if depth >= GROUP_DEPTH_MAX {
            return Err(PatternError::Unsupported("nesting groups more than 40 deep"));
        }
        let unsupported = [
            (&["?=", "?!"][..], "lookahead"),
            (&["?<=", "?<!"], "lookbehind"),
            (&["?P="], "a backreference"),
            (&["?("], "a conditional group"),
            (&["?>"], "an atomic group"),
        ];
        for (prefixes, construct) in unsupported {
            if prefixes.iter().any(|prefix| self.remaining.starts_with(prefix)) {
                return Err(PatternError::Unsupported(construct));
            }
        }
        let outer_flags = self.flags;
        let group_count = self.group_names.len();
        if self.accept("?#") {
            self.take_while(usize::MAX, |character| character != ')');
            return if self.accept(")") {
                Ok(None)
            } else {
                Err(self.fail_at("missing ), unterminated comment", start))
            };
        } else if self.accept("?P<") {
            let name = self.parse_group_name()?;
            self.group_names.push(Some(name));
        } else if !self.accept("?") {
            self.group_names.push(None);
        } else if self.parse_flags(start)? {
            let message = "global flags not at the start of the expression";
            return if is_pattern_start { Ok(None) } else { Err(self.fail_at(message, start)) };
        }
        let is_capturing = self.group_names.len() > group_count;
        let body = self.parse_alternation(depth + 1)?;
        self.flags = outer_flags;
        if !self.accept(")") {
            return Err(self.fail_at("missing ), unterminated subpattern", start));
        }
        let index = group_count as u32 + 1;
        Ok(Some(if is_capturing { Hir::capture(Capture { index, name: None, sub: Box::new(body) }) } else { body }))
    }

    fn parse_group_name(&mut self) -> Result<String> {
        let start = self.remaining;
        let name = self.take_while(usize::MAX, |character| character != '>');
        let message = if !self.accept(">") {
            "missing >, unterminated name".to_owned()
        } else if !unicode::is_identifier(name) {
            format!("bad character in group name '{name}'")
        } else if let Some(index) = self.group_names.iter().position(|other| other.as_deref() == Some(name)) {
            let number = self.group_names.len() + 1;
            format!("redefinition of group name '{name}' as group {number}; was group {}", index + 1)
        } else {
            return Ok(name.to_owned());
        };
        Err(self.fail_at(&message, start))
    }

    /// Applies the flags after `(?`, and returns whether they are global.
    fn parse_flags(&mut self, start: &str) -> Result<bool> {
        let added = self.take_while(usize::MAX, |letter| "aimsuxLt".contains(letter));
        let has_removal = self.accept("-");
        let removed = self.take_while(usize::MAX, |letter| "imsx".contains(letter));
        if added.contains(['L', 't']) || added.contains('u') && (self.flags & ASCII != 0 || added.contains('a')) {
            return Err(PatternError::Unsupported("this combination of inline flags"));
        }
        let convert_letters = |letters: &str| {
            let table = [('a', ASCII), ('i', IGNORECASE), ('m', MULTILINE), ('s', DOTALL), ('x', VERBOSE)];
            table.iter().filter(|(letter, _)| letters.contains(*letter)).map(|(_, flag)| flag).sum::<u32>()
        };
        let (added_flags, removed_flags) = (convert_letters(added), convert_letters(removed));
        self.flags = (self.flags | added_flags) & !removed_flags;
        if !added.is_empty() && !has_removal && self.accept(")") {
            Ok(true)
        } else if added_flags & removed_flags != 0 || has_removal && removed.is_empty() || !self.accept(":") {
            Err(self.fail_at("unknown extension", &start[1..]))
        } else if added_flags & ASCII != 0 {
            Err(PatternError::Unsupported("the flag (?a:...) on a part of a pattern"))
        } else {
            Ok(false)
        }
    }

    fn parse_class(&mut self, start: &str) -> Result<Hir> {
        let is_negated = self.accept("^");
        let first = self.remaining;
        let mut ranges = Vec::new();
        let mut categories = ClassUnicode::empty();
        while self.remaining.len() == first.len() || !self.accept("]") {
            let member_start = self.remaining;
            let low = self.parse_class_member(start)?;
            let is_range = !self.remaining.starts_with("-]") && self.accept("-");
            match (low, is_range.then(|| self.parse_class_member(start)).transpose()?) {
                (Escape::Category(category), None) => categories.union(&category),
                (Escape::Character(code), None) => ranges.extend(create_range(code, code)),
                (Escape::Character(low), Some(Escape::Character(high))) if low <= high => {
                    ranges.extend(create_range(low, high));
                }
                _ => {
                    let text = &member_start[..member_start.len() - self.remaining.len()];
                    return Err(self.fail_at(&format!("bad character range {text}"), member_start));
                }
            }
        }
        let mut class = self.fold_case(ClassUnicode::new(ranges));
        class.union(&categories);
        if is_negated {
            class.negate();
        }
        Ok(self.build_class(class))
    }

    fn parse_class_member(&mut self, class_start: &str) -> Result<Escape> {
        match self.take_character() {
            Some('\\') => self.parse_escape(true),
            Some(character) => Ok(Escape::Character(character.into())),
            None => Err(self.fail_at("unterminated character set", class_start)),
        }
    }

    /// Parses what follows a backslash.
    fn parse_escape(&mut self, is_in_class: bool) -> Result<Escape> {
        let start = self.remaining;
        let letter = self.take_character().ok_or_else(|| self.fail("bad escape (end of pattern)", 1))?;
        let code = match letter {
            'd' | 'D' | 's' | 'S' | 'w' | 'W' => return Ok(Escape::Category(self.create_category(letter))),
            'x' | 'u' | 'U' => {
                let digit_count = if letter == 'x' {
                    2
                } else if letter == 'u' {
                    4
                } else {
                    8
                };
                let digits = self.take_while(digit_count, |digit| digit.is_ascii_hexdigit());
                u32::from_str_radix(digits, 16).ok().filter(|code| digits.len() == digit_count && *code <= 0x10_ffff)
            }
            'N' => return Err(PatternError::Unsupported("the escape \\N{...}")),
            '0'..='9' => {
                self.remaining = start;
                let digits = self.take_while(3, |digit| digit.is_digit(8));
                if !is_in_class && letter != '0' && digits.len() < 3 {
                    return Err(PatternError::Unsupported("a backreference"));
                }
                u8::from_str_radix(digits, 8).ok().map(u32::from)
            }
            _ if letter.is_ascii_alphabetic() => convert_control_escape(letter).map(u32::from),
            _ => Some(letter.into()),
        };
        let length = start.len() - self.remaining.len();
        code.map(Escape::Character).ok_or_else(|| self.fail(&format!("bad escape \\{}", &start[..length]), length + 1))
    }

    fn create_category(&self, letter: char) -> ClassUnicode {
        let is_ascii = self.flags & ASCII != 0;
        let mut class = match letter.to_ascii_lowercase() {
            'd' if is_ascii || self.is_ascii_subject => create_class(&[('0', '9')]),
            'w' if is_ascii || self.is_ascii_subject => create_class(&[('0', '9'), ('A', 'Z'), ('_', '_'), ('a', 'z')]),
            's' if is_ascii => create_class(&[('\t', '\r'), (' ', ' ')]),
            'd' => unicode::DECIMAL.class().clone(),
            'w' => unicode::WORD.class().clone(),
            _ => unicode::WHITESPACE.class().clone(),
        };
        if letter.is_ascii_uppercase() {
            class.negate();
        }
        class
    }

    /// Under `IGNORECASE`, adds the other cases of the members.
    fn fold_case(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.flags & IGNORECASE == 0 {
            return class;
        }
        let letters = create_class(&[('A', 'Z'), ('a', 'z')]);
        let mut folded = class.clone();
        folded.intersect(if self.flags & ASCII != 0 { &letters } else { unicode::CASE_VARIANT.class() });
        folded.case_fold_simple();
        folded.intersect(if self.flags & ASCII != 0 { &letters } else { unicode::CASE_VARIANT.class() });
        // Unlike simple case folding, CPython treats the dotted and the dotless I as cases of i.
        let forms_of_i = create_class(&[('I', 'I'), ('i', 'i'), ('İ', 'ı')]);
        let mut present_forms = forms_of_i.clone();
        present_forms.intersect(&class);
        if self.flags & ASCII == 0 && !present_forms.ranges().is_empty() {
            class.union(&forms_of_i);
        }
        class.union(&folded);
        class
    }

    fn build_literal(&self, code: u32) -> Hir {
        self.build_class(self.fold_case(ClassUnicode::new(create_range(code, code))))
    }

    fn build_class(&self, mut class: ClassUnicode) -> Hir {
        if self.is_ascii_subject {
            class.intersect(&create_class(&[('\0', '\x7f')]));
        }
        if class.ranges().is_empty() {
            return Hir::literal(UNMATCHABLE);
        }
        Hir::class(Class::Unicode(class))
    }

    fn accept(&mut self, prefix: &str) -> bool {
        self.remaining.strip_prefix(prefix).map(|rest| self.remaining = rest).is_some()
    }

    fn take_character(&mut self) -> Option<char> {
        self.take_while(1, |_| true).chars().next()
    }

    fn take_while(&mut self, count_max: usize, predicate: impl Fn(char) -> bool) -> &'a str {
        let characters = self.remaining.chars().take(count_max).take_while(|character| predicate(*character));
        let taken;
        (taken, self.remaining) = self.remaining.split_at(characters.map(char::len_utf8).sum());
        taken
    }

    /// An error that is `distance` bytes before the current position.
    fn fail(&self, message: &str, distance: usize) -> PatternError {
        self.fail_at(message, &self.pattern[self.pattern.len() - self.remaining.len() - distance..])
    }

    /// An error at the start of `suffix`.
    fn fail_at(&self, message: &str, suffix: &str) -> PatternError {
        let position = self.pattern[..self.pattern.len() - suffix.len()].chars().count();
        PatternError::Invalid { message: message.to_owned(), position }
    }
}

/// The character of an escape such as `\n`, in a pattern or a replacement template.
pub(super) fn convert_control_escape(letter: char) -> Option<char> {
    "abtnvfr".find(letter).map(|index| char::from(7 + index as u8))
}

fn is_nullable(expression: &Hir) -> bool {
    expression.properties().minimum_len() == Some(0)
}

fn create_class(ranges: &[(char, char)]) -> ClassUnicode {
    ClassUnicode::new(ranges.iter().map(|(low, high)| ClassUnicodeRange::new(*low, *high)))
}

/// Omits surrogates, which no string contains.
fn create_range(low: u32, high: u32) -> Option<ClassUnicodeRange> {
    let (low, high) = (char::from_u32(low).unwrap_or('\u{e000}'), char::from_u32(high).unwrap_or('\u{d7ff}'));
    (low <= high).then(|| ClassUnicodeRange::new(low, high))
}
