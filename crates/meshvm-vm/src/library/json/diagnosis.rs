//! The message and the position of `JSONDecodeError`. Programs can return both, so they are those of CPython and not
//! those of the parser. This runs only after the parser has failed.

/// A message and a byte offset.
type SyntaxError = (&'static str, usize);

/// Returns `None` if CPython accepts `json`.
pub(super) fn find_syntax_error(json: &[u8]) -> Option<SyntaxError> {
    if json.starts_with("\u{feff}".as_bytes()) {
        return Some(("Unexpected UTF-8 BOM (decode using utf-8-sig)", 0));
    }
    Scanner { json, offset: 0 }.scan_document().err()
}

struct Scanner<'a> {
    json: &'a [u8],
    offset: usize,
}

impl Scanner<'_> {
    fn scan_document(&mut self) -> Result<(), SyntaxError> {
        // The closing bracket of each open container.
        let mut closers = Vec::new();
        loop {
            if closers.last() == Some(&b'}') {
                self.expect_symbol(b'"', "Expecting property name enclosed in double quotes")?;
                self.scan_string()?;
                self.expect_symbol(b':', "Expecting ':' delimiter")?;
            }
            match [*b"[]", *b"{}"].into_iter().find(|[opener, _]| self.accept_symbol(*opener)) {
                Some([_, closer]) if self.accept_symbol(closer) => {}
                Some([_, closer]) => {
                    closers.push(closer);
                    continue;
                }
                None => self.scan_scalar()?,
            }
            while closers.pop_if(|closer| self.accept_symbol(*closer)).is_some() {}
            if closers.is_empty() {
                self.skip_whitespace();
                return if self.offset == self.json.len() { Ok(()) } else { Err(("Extra data", self.offset)) };
            }
            self.expect_symbol(b',', "Expecting ',' delimiter")?;
        }
    }

    fn scan_scalar(&mut self) -> Result<(), SyntaxError> {
        let start = self.offset;
        if self.accept("\"") {
            return self.scan_string();
        } else if ["null", "true", "false", "NaN", "Infinity", "-Infinity"].into_iter().any(|word| self.accept(word)) {
            return Ok(());
        } else if !(self.accept("0") || self.accept("-0") || self.accept_digits(&["", "-"])) {
            return Err(("Expecting value", start));
        }
        self.accept_digits(&["."]);
        self.accept_digits(&["e", "e+", "e-", "E", "E+", "E-"]);
        Ok(())
    }

    /// Scans what follows an opening quote.
    fn scan_string(&mut self) -> Result<(), SyntaxError> {
        let start = self.offset - 1;
        loop {
            self.offset += match &self.json[self.offset..] {
                [] | [b'\\'] => return Err(("Unterminated string starting at", start)),
                [b'"', ..] => break,
                [..0x20, ..] => return Err(("Invalid control character at", self.offset)),
                [b'\\', b'u', rest @ ..] if rest.len() > 4 && rest[..4].iter().all(u8::is_ascii_hexdigit) => 6,
                [b'\\', b'u', ..] => return Err(("Invalid \\uXXXX escape", self.offset + 1)),
                [b'\\', letter, ..] if b"\"\\/bfnrt".contains(letter) => 2,
                [b'\\', ..] => return Err(("Invalid \\escape", self.offset)),
                _ => 1,
            };
        }
        self.offset += 1;
        Ok(())
    }

    /// Accepts one of `prefixes` and at least one digit, or nothing.
    fn accept_digits(&mut self, prefixes: &[&str]) -> bool {
        prefixes.iter().any(|prefix| {
            let rest = self.json[self.offset..].strip_prefix(prefix.as_bytes()).unwrap_or_default();
            let digit_count = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
            self.offset += if digit_count > 0 { prefix.len() + digit_count } else { 0 };
            digit_count > 0
        })
    }

    fn accept(&mut self, text: &str) -> bool {
        let is_present = self.json[self.offset..].starts_with(text.as_bytes());
        self.offset += if is_present { text.len() } else { 0 };
        is_present
    }

    fn skip_whitespace(&mut self) {
        self.offset += self.json[self.offset..].iter().take_while(|byte| b" \t\n\r".contains(byte)).count();
    }

    fn accept_symbol(&mut self, symbol: u8) -> bool {
        self.skip_whitespace();
        let is_present = self.json.get(self.offset) == Some(&symbol);
        self.offset += usize::from(is_present);
        is_present
    }

    fn expect_symbol(&mut self, symbol: u8, message: &'static str) -> Result<(), SyntaxError> {
        if self.accept_symbol(symbol) { Ok(()) } else { Err((message, self.offset)) }
    }
}
