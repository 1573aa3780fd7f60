//! Parsing within limits of size and nesting.

use ruff_python_ast::token::TokenKind;
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Expr, Pattern, PythonVersion, Stmt, Suite};
use ruff_python_parser::{Mode, ParseOptions, lexer};
use ruff_text_size::{Ranged, TextSize};

use crate::source::{REFUSAL_COUNT_MAX, Refusal, Result};

/// The maximum total length of the files of a program, in UTF-8 bytes.
pub const SOURCE_BYTES_MAX: usize = 512 << 10;
/// The maximum depth of the syntax tree, statements and expressions together.
pub const NESTING_DEPTH_MAX: usize = 400;
/// Bounds the recursion of the parser, which needs several KiB of stack per level.
const OPEN_TOKEN_COUNT_MAX: usize = 10 * NESTING_DEPTH_MAX;

const NESTING_HINT: &str = "assign parts of the expression to variables, or move inner blocks into functions";

/// Runs `compile` on a stack that suffices for `SOURCE_BYTES_MAX` of source.
///
/// The constant term covers the passes, which recurse to `NESTING_DEPTH_MAX`. The linear term covers dropping a tree
/// that was refused, which can be as deep as the source is long. Untouched pages cost no memory.
pub(crate) fn run_on_large_stack<T>(compile: impl FnOnce() -> T) -> T {
    stacker::grow((32 << 20) + 256 * SOURCE_BYTES_MAX, compile)
}

pub(crate) fn check_source_size(source_bytes: usize) -> Result<()> {
    if source_bytes > SOURCE_BYTES_MAX {
        let message = format!("the program has {source_bytes} bytes, and the limit is {SOURCE_BYTES_MAX}");
        return Err(Refusal::at_offset(TextSize::default(), message)
            .with_help("import large tables as records, or pass them in the request"));
    }
    Ok(())
}

fn check_text(text: &str) -> Result<()> {
    if let Some(offset) = text.find('\0') {
        return Err(Refusal::at_offset(TextSize::new(offset as u32), "the source contains a NUL character")
            .with_help("save the file as UTF-8"));
    }
    if has_too_many_open_tokens(text) {
        let message = format!("the expression has more than {OPEN_TOKEN_COUNT_MAX} chained or nested operators");
        return Err(Refusal::at_offset(find_excess_token(text), message).with_help(NESTING_HINT));
    }
    check_declared_encoding(text)
}

/// Refuses a declaration such as `# coding: latin-1`, with which CPython would read other characters than `text` has.
fn check_declared_encoding(text: &str) -> Result<()> {
    let lines = text.split_inclusive('\n').take(2);
    let comments = lines.take_while(|line| line.trim_start().chars().next().is_none_or(|first| first == '#'));
    let header = &text[..comments.map(str::len).sum()];
    let Some(rest) = header
        .match_indices("coding")
        .find_map(|(offset, word)| header[offset + word.len()..].strip_prefix([':', '=']))
    else {
        return Ok(());
    };
    let rest = rest.trim_start_matches([' ', '\t']);
    let name = rest
        .split(|character: char| !character.is_ascii_alphanumeric() && !"-_.".contains(character))
        .next()
        .unwrap_or_default();
    if text.is_ascii() || name.is_empty() || name.to_lowercase().replace(['-', '_'], "").starts_with("utf8") {
        return Ok(());
    }
    let message = format!("the encoding `{name}` is not supported");
    Err(Refusal::at_offset(TextSize::new((header.len() - rest.len()) as u32), message)
        .with_help("save the file as UTF-8, and remove this declaration"))
}

/// Parses `text` as Python 3.11. The result is at most `NESTING_DEPTH_MAX` deep.
pub(crate) fn parse_program(text: &str) -> std::result::Result<Suite, Vec<Refusal>> {
    check_text(text).map_err(|refusal| vec![refusal])?;
    let options = ParseOptions::from(Mode::Module).with_target_version(PythonVersion::PY311);
    let parsed = ruff_python_parser::parse_unchecked(text, options);
    let (mut refusals, mut resume_offset) = (Vec::new(), 0);
    for error in parsed.errors() {
        // Up to the next top-level definition, further errors are usually consequences of the first.
        let offset = text.floor_char_boundary(error.location.start().to_usize());
        if offset >= resume_offset {
            refusals.push(Refusal::new(error.location, format!("invalid syntax: {}", error.error)));
            let mut line_starts = text[offset..].match_indices('\n').map(|(index, _)| offset + index + 1);
            resume_offset = line_starts
                .find(|start| ["def ", "class "].iter().any(|keyword| text[*start..].starts_with(keyword)))
                .map_or(usize::MAX, |start| start + 1);
        }
    }
    let newer_constructs = parsed.unsupported_syntax_errors().iter();
    refusals.extend(
        newer_constructs
            .map(|error| Refusal::new(error.range, error.to_string()).with_help("use the syntax of Python 3.11")),
    );
    if !refusals.is_empty() {
        refusals.truncate(REFUSAL_COUNT_MAX);
        return Err(refusals);
    }
    crate::expansion_limits::check_identifiers(parsed.tokens()).map_err(|refusal| vec![refusal])?;
    let suite = parsed.try_into_module().expect("the mode is Module").into_suite();
    let mut checker = DepthChecker::default();
    checker.visit_body(&suite);
    checker.excess_offset.map_or(Ok(suite), |offset| Err(vec![refuse_nesting(offset)]))
}

fn refuse_nesting(offset: TextSize) -> Refusal {
    Refusal::at_offset(offset, format!("the code is nested more than {NESTING_DEPTH_MAX} levels deep"))
        .with_help(NESTING_HINT)
}

/// Estimates the parser's recursion depth as the number of operators and brackets in unfinished list items.
fn has_too_many_open_tokens(text: &str) -> bool {
    let mut lexer = lexer::lex(text, Mode::Module);
    let mut enclosing_counts = Vec::new();
    // A comma returns `open_count` to `item_start_count`.
    let (mut item_start_count, mut open_count) = (0, 0);
    loop {
        match lexer.next_token() {
            TokenKind::EndOfFile => return false,
            TokenKind::Lpar | TokenKind::Lsqb | TokenKind::Lbrace => {
                enclosing_counts.push((item_start_count, open_count));
                open_count += 1;
                item_start_count = open_count;
            }
            TokenKind::Rpar | TokenKind::Rsqb | TokenKind::Rbrace => {
                (item_start_count, open_count) = enclosing_counts.pop().unwrap_or_default();
            }
            // A comma between parameters does not end the lambda.
            TokenKind::Lambda => {
                item_start_count += 1;
                open_count += 1;
            }
            TokenKind::Comma => open_count = item_start_count,
            TokenKind::Newline | TokenKind::Semi if enclosing_counts.is_empty() => {
                (item_start_count, open_count) = (0, 0);
            }
            kind if kind.is_operator() || kind.is_keyword() => open_count += 1,
            _ => {}
        }
        if open_count > OPEN_TOKEN_COUNT_MAX {
            return true;
        }
    }
}

/// Bisects for the shortest prefix of `text` with too many open tokens, because the lexer exposes no positions.
fn find_excess_token(text: &str) -> TextSize {
    let (mut accepted_length, mut refused_length) = (0, text.len());
    while refused_length - accepted_length > 1 {
        let length = usize::midpoint(accepted_length, refused_length);
        if has_too_many_open_tokens(&text[..text.floor_char_boundary(length)]) {
            refused_length = length;
        } else {
            accepted_length = length;
        }
    }
    TextSize::new(accepted_length as u32)
}

#[derive(Default)]
struct DepthChecker {
    depth: usize,
    excess_offset: Option<TextSize>,
}

impl DepthChecker {
    fn descend(&mut self, node: impl Ranged, level_count: usize, walk: impl FnOnce(&mut Self)) {
        if self.depth + level_count > NESTING_DEPTH_MAX {
            self.excess_offset.get_or_insert(node.start());
            return;
        }
        self.depth += level_count;
        walk(self);
        self.depth -= level_count;
    }
}

impl<'a> Visitor<'a> for DepthChecker {
    fn visit_stmt(&mut self, statement: &'a Stmt) {
        // Each item of `with` becomes a nested block.
        let level_count = statement.as_with_stmt().map_or(1, |statement| statement.items.len());
        self.descend(statement, level_count, |checker| visitor::walk_stmt(checker, statement));
    }

    fn visit_expr(&mut self, expression: &'a Expr) {
        // Each `for` clause of a comprehension becomes a nested loop.
        let level_count = 1 + crate::bindings::get_clauses(expression).len();
        self.descend(expression, level_count, |checker| visitor::walk_expr(checker, expression));
    }

    fn visit_pattern(&mut self, pattern: &'a Pattern) {
        self.descend(pattern, 1, |checker| visitor::walk_pattern(checker, pattern));
    }
}
