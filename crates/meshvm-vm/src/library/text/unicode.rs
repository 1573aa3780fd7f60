//! Character properties and case mappings as of Unicode 14.0, the version of CPython 3.11. Characters that were
//! assigned later have no properties, so results do not change with the toolchain's tables.

use std::sync::LazyLock;

use regex_syntax::hir::{Class, ClassUnicode, HirKind};

/// A set of characters.
pub(crate) struct Property {
    /// One bit per character of the Basic Multilingual Plane.
    bits: Box<[u64; 1024]>,
    class: ClassUnicode,
}

impl Property {
    fn new(members: &str) -> Self {
        let parsed = regex_syntax::parse(&format!(r"[[{members}]&&\p{{Age=14.0}}]")).expect("a valid class");
        let HirKind::Class(Class::Unicode(class)) = parsed.into_kind() else { unreachable!("{members} is a class") };
        let mut bits = Box::new([0; 1024]);
        for code in class.iter().flat_map(|range| range.start() as usize..=(range.end() as usize).min(0xffff)) {
            bits[code / 64] |= 1 << (code % 64);
        }
        Property { bits, class }
    }

    #[inline]
    pub(crate) fn contains(&self, character: char) -> bool {
        if let Some(bits) = self.bits.get(character as usize / 64) {
            return bits >> (character as u32 % 64) & 1 == 1;
        }
        self.find_range_start(character).is_some()
    }

    pub(crate) fn class(&self) -> &ClassUnicode {
        &self.class
    }

    fn find_range_start(&self, character: char) -> Option<char> {
        let ranges = self.class.ranges();
        let range = ranges.get(ranges.partition_point(|range| range.end() < character))?;
        (range.start() <= character).then_some(range.start())
    }
}

macro_rules! define_properties {
    ($($name:ident = $members:expr;)*) => {
        $(pub(crate) static $name: LazyLock<Property> = LazyLock::new(|| Property::new($members));)*
    };
}

define_properties! {
    ASSIGNED = r"\p{Any}";
    ALPHABETIC = r"\p{L}";
    ALPHANUMERIC = r"\p{L}\p{N}";
    WORD = r"\p{L}\p{N}_";
    DECIMAL = r"\p{Nd}";
    DIGIT = concat!(
        r"\p{Nd}²³¹\u1369-\u1371\u19DA⁰⁴-⁹₀-₉①-⑨⑴-⑼⒈-⒐⓪⓵-⓽⓿❶-❾➀-➈➊-➒",
        r"\x{10A40}-\x{10A43}\x{10E60}-\x{10E68}\x{11052}-\x{1105A}\x{1F100}-\x{1F10A}",
    );
    NUMERIC = concat!(
        r"\p{N}㐅㒃㠪㭍一七万三九二五亖亿什仟仨伍佰",
        r"億兆兩八六十千卄卅卌叁参參叄四壱壹幺廾廿弌弍弎弐拾捌柒漆玖百肆萬貮貳贰阡陆陌陸零",
        r"\uF96B\uF973\uF978\uF9B2\uF9D1\uF9D3\uF9FD\x{20001}\x{20064}\x{200E2}\x{20121}\x{2092A}\x{20983}\x{2098C}",
        r"\x{2099C}\x{20AEA}\x{20AFD}\x{20B19}\x{22390}\x{22998}\x{23B1B}\x{2626D}\x{2F890}",
    );
    WHITESPACE = r"\p{White_Space}\x1C-\x1F";
    PRINTABLE = r"[^\p{C}\p{Z}]\x20";
    // Five modifier letters became lowercase in Unicode 15.0.
    LOWERCASE = r"\p{Lowercase}--[\u10FC\uA7F2-\uA7F4\uAB69]";
    UPPERCASE = r"\p{Uppercase}";
    TITLECASE = r"\p{Lt}";
    CASE_VARIANT = r"\p{Changes_When_Casemapped}";
    CASE_IGNORABLE = r"\p{Case_Ignorable}\x{1171E}";
    IDENTIFIER_START = r"\p{XID_Start}_";
    // The joiners and the katakana middle dots were added in Unicode 15.1.
    IDENTIFIER_CONTINUE = r"\p{XID_Continue}--[\u200C\u200D\u30FB\uFF65]";
}

#[inline]
pub(crate) fn is_whitespace(character: char) -> bool {
    matches!(character, '\t'..='\r' | '\x1c'..=' ') || !character.is_ascii() && WHITESPACE.contains(character)
}

pub(crate) fn is_cased(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphabetic();
    }
    LOWERCASE.contains(character) || UPPERCASE.contains(character) || TITLECASE.contains(character)
}

/// Returns the ASCII digit that has the value of a decimal digit of any script.
pub(crate) fn convert_decimal_digit(character: char) -> Option<char> {
    // Unicode encodes decimal digits in runs of ten that start at zero.
    char::from_digit((character as u32 - DECIMAL.find_range_start(character)? as u32) % 10, 10)
}

fn push_mapping(character: char, mapping: impl Iterator<Item = char> + Clone, output: &mut String) {
    if ASSIGNED.contains(character) && mapping.clone().all(|mapped| ASSIGNED.contains(mapped)) {
        output.extend(mapping);
    } else {
        output.push(character);
    }
}

/// The lowercase and the uppercase of each character up to Armenian, if both are one character and suffice for all its
/// other cases.
static SIMPLE_CASES: LazyLock<Vec<Option<[char; 2]>>> = LazyLock::new(|| {
    let find_cases = |character: char| {
        let mut cases = String::new();
        push_lowercase("", 0, character, &mut cases);
        [push_casefold, push_uppercase, push_titlecase].into_iter().for_each(|push| push(character, &mut cases));
        let [lower, folded, upper, title] = cases.chars().collect::<Vec<_>>()[..] else { return None };
        (lower == folded && upper == title && character != 'Σ').then_some([lower, upper])
    };
    ('\0'..'\u{590}').map(find_cases).collect()
});

/// Saves the searches of the `push_` functions for the most common alphabets.
#[inline]
pub(crate) fn get_simple_cases(character: char) -> Option<[char; 2]> {
    *SIMPLE_CASES.get(character as usize)?
}

pub(crate) fn push_uppercase(character: char, output: &mut String) {
    push_mapping(character, character.to_uppercase(), output);
}

/// Appends the lowercase of the `character` at byte `offset` of `text`, which decides the form of a sigma.
pub(crate) fn push_lowercase(text: &str, offset: usize, character: char, output: &mut String) {
    if character == 'Σ' {
        let is_significant = |neighbor: &char| !CASE_IGNORABLE.contains(*neighbor);
        let is_final = text[..offset].chars().rev().find(is_significant).is_some_and(is_cased)
            && !text[offset..].chars().skip(1).find(is_significant).is_some_and(is_cased);
        output.push(if is_final { 'ς' } else { 'σ' });
    } else {
        push_mapping(character, character.to_lowercase(), output);
    }
}

pub(crate) fn push_titlecase(character: char, output: &mut String) {
    let convert = |code: u32| char::from_u32(code).unwrap_or(character);
    match character {
        // Digraphs and Greek letters with iota subscript have titlecase forms; Georgian has none.
        'Ǆ'..='ǌ' => output.push(convert(0x1c5 + (character as u32 - 0x1c4) / 3 * 3)),
        'Ǳ'..='ǳ' => output.push('ǲ'),
        '\u{1f80}'..='\u{1faf}' => output.push(convert(character as u32 | 8)),
        '\u{1fb3}' | '\u{1fbc}' | '\u{1fc3}' | '\u{1fcc}' | '\u{1ff3}' | '\u{1ffc}' => {
            output.push(convert(character as u32 & !0xf | 0xc));
        }
        '\u{1fb2}' | '\u{1fb4}' | '\u{1fb7}' | '\u{1fc2}' | '\u{1fc4}' | '\u{1fc7}' | '\u{1ff2}' | '\u{1ff4}'
        | '\u{1ff7}' => {
            output.extend(character.to_uppercase());
            output.pop();
            output.push('\u{345}');
        }
        '\u{10d0}'..='\u{10ff}' => output.push(character),
        'ŉ' => push_uppercase(character, output),
        _ => {
            let mapping = character.to_uppercase();
            let tail = mapping.clone().skip(1).flat_map(char::to_lowercase);
            push_mapping(character, mapping.take(1).chain(tail), output);
        }
    }
}

pub(crate) fn push_casefold(character: char, output: &mut String) {
    match character {
        'ı' => output.push(character),
        'ẞ' => output.push_str("ss"),
        // Cherokee folds to uppercase.
        '\u{13a0}'..='\u{13ff}' | '\u{ab70}'..='\u{abbf}' => push_uppercase(character, output),
        _ => push_mapping(character, character.to_uppercase().flat_map(char::to_lowercase), output),
    }
}

pub(crate) fn is_identifier(text: &str) -> bool {
    text.starts_with(|first| IDENTIFIER_START.contains(first))
        && text.chars().all(|character| IDENTIFIER_CONTINUE.contains(character))
}
