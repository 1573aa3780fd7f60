//! `match`. Each pattern becomes a condition, which assigns the captured names once all of it has matched.

use indexmap::IndexMap;
use meshvm_vm::bytecode::CompareOperator;
use ruff_python_ast::{
    Identifier, MatchCase, Pattern, PatternMatchClass, PatternMatchMapping, PatternMatchOr, PatternMatchSequence,
    Singleton, StmtMatch,
};

use super::Lowerer;
use super::annotation::TYPE_NAMES;
use super::expression::build_tuple;
use crate::ir::{Constant, Expression, ExpressionKind, Index, Statement, StatementKind, Subscript, VariableId};
use crate::source::{Refusal, Result};

/// The variables of one `case`.
#[derive(Default)]
struct Captures<'a> {
    temporaries: Vec<VariableId>,
    /// The temporary of each name. The alternatives of `|` share it.
    variables: IndexMap<&'a str, (VariableId, &'a Identifier)>,
    /// The names that the current alternative has captured so far.
    captured_names: Vec<&'a str>,
}

fn require_all(mut operands: Vec<Expression>, line: u32) -> Expression {
    if operands.is_empty() {
        operands.push(Constant::Bool(true).at_line(line));
    }
    ExpressionKind::Logical { stop_at: false, operands }.at_line(line)
}

/// Returns the condition `(variable := value) is not None`.
fn assign_unless_none(variable: VariableId, value: Expression) -> Expression {
    let line = value.line;
    ExpressionKind::Assign(variable, Box::new(value))
        .at_line(line)
        .compare_with(CompareOperator::IsNot, Constant::None.at_line(line))
}

/// Returns a condition that assigns `value` and is true.
fn assign_in_condition(variable: VariableId, value: Expression) -> Expression {
    let line = value.line;
    let operands = vec![assign_unless_none(variable, value), Constant::Bool(true).at_line(line)];
    ExpressionKind::Logical { stop_at: true, operands }.at_line(line)
}

impl<'a> Lowerer<'a> {
    pub(super) fn lower_match(&mut self, statement: &'a StmtMatch) -> Result<StatementKind> {
        let (line, subject) = (self.find_line(statement), self.create_temporary("subject"));
        let assignment = Statement::assign(subject, self.lower_expression(&statement.subject)?);
        let mut branches = Vec::new();
        for (index, case) in statement.cases.iter().enumerate() {
            if index + 1 < statement.cases.len() && case.guard.is_none() && case.pattern.is_irrefutable() {
                self.record_refusal(refuse_irrefutable(&case.pattern));
            }
            let condition = self.recover_from(|lowerer| lowerer.lower_case_condition(case, subject));
            let body = self.lower_block(&case.body);
            branches.extend(condition.map(|condition| (condition, body)));
        }
        let selection = StatementKind::If { branches, otherwise: Vec::new() }.at_line(line);
        Ok(StatementKind::Scope { locals: vec![subject], body: vec![assignment, selection] })
    }

    fn lower_case_condition(&mut self, case: &'a MatchCase, subject: VariableId) -> Result<Expression> {
        let (line, mut captures) = (self.find_line(&case.pattern), Captures::default());
        let mut condition = self.lower_pattern(&case.pattern, subject, &mut captures)?;
        if !captures.temporaries.is_empty() {
            let result = self.create_capture_temporary(&mut captures);
            let set_result = |value| Statement::assign(result, Constant::Bool(value).at_line(line));
            let mut assignments = vec![set_result(true)];
            for (name, (temporary, identifier)) in captures.variables {
                assignments.push(Statement::assign(self.resolve_target(name, identifier)?, temporary.read_at(line)));
            }
            let body = vec![set_result(false), Statement::run_if(condition, assignments)];
            condition = ExpressionKind::Block { locals: captures.temporaries, body, result }.at_line(line);
        }
        let guard = self.lower_expressions(case.guard.as_deref())?;
        Ok(require_all([condition].into_iter().chain(guard).collect(), line))
    }

    fn create_capture_temporary(&mut self, captures: &mut Captures<'a>) -> VariableId {
        let temporary = self.create_temporary("subject");
        captures.temporaries.push(temporary);
        temporary
    }

    fn lower_pattern(
        &mut self,
        pattern: &'a Pattern,
        subject: VariableId,
        captures: &mut Captures<'a>,
    ) -> Result<Expression> {
        let line = self.find_line(pattern);
        let conditions = match pattern {
            Pattern::MatchValue(pattern) => {
                vec![subject.read_at(line).compare_with(CompareOperator::Equal, self.lower_expression(&pattern.value)?)]
            }
            Pattern::MatchSingleton(pattern) => {
                let constant = if pattern.value == Singleton::None {
                    Constant::None
                } else {
                    Constant::Bool(pattern.value == Singleton::True)
                };
                vec![subject.read_at(line).compare_with(CompareOperator::Is, constant.at_line(line))]
            }
            Pattern::MatchAs(pattern) => {
                let inner =
                    pattern.pattern.as_ref().map(|inner| self.lower_pattern(inner, subject, captures)).transpose()?;
                inner
                    .into_iter()
                    .chain(self.lower_capture(pattern.name.as_ref(), subject.read_at(line), captures)?)
                    .collect()
            }
            Pattern::MatchStar(pattern) => {
                Vec::from_iter(self.lower_capture(pattern.name.as_ref(), subject.read_at(line), captures)?)
            }
            Pattern::MatchOr(pattern) => vec![self.lower_alternatives(pattern, subject, captures)?.at_line(line)],
            Pattern::MatchSequence(pattern) => self.lower_sequence_pattern(pattern, subject, captures)?,
            Pattern::MatchMapping(pattern) => self.lower_mapping_pattern(pattern, subject, captures)?,
            Pattern::MatchClass(pattern) => self.lower_class_pattern(pattern, subject, captures)?,
        };
        Ok(require_all(conditions, line))
    }

    fn lower_capture(
        &mut self,
        name: Option<&'a Identifier>,
        value: Expression,
        captures: &mut Captures<'a>,
    ) -> Result<Option<Expression>> {
        let Some(name) = name else { return Ok(None) };
        if captures.captured_names.contains(&name.as_str()) {
            return Err(Refusal::new(name, format!("the pattern assigns `{name}` more than once")));
        }
        captures.captured_names.push(name);
        if !captures.variables.contains_key(name.as_str()) {
            let temporary = self.create_capture_temporary(captures);
            captures.variables.insert(name, (temporary, name));
        }
        Ok(Some(assign_in_condition(captures.variables[name.as_str()].0, value)))
    }

    fn lower_alternatives(
        &mut self,
        pattern: &'a PatternMatchOr,
        subject: VariableId,
        captures: &mut Captures<'a>,
    ) -> Result<ExpressionKind> {
        let (earlier_count, mut expected_names, mut operands) = (captures.captured_names.len(), None, Vec::new());
        for (index, alternative) in pattern.patterns.iter().enumerate() {
            if index + 1 < pattern.patterns.len() && alternative.is_irrefutable() {
                return Err(refuse_irrefutable(alternative));
            }
            operands.push(self.lower_pattern(alternative, subject, captures)?);
            let mut names = captures.captured_names.split_off(earlier_count);
            names.sort_unstable();
            if *expected_names.get_or_insert_with(|| names.clone()) != names {
                return Err(Refusal::new(alternative, "the alternatives of the pattern assign different names"));
            }
        }
        captures.captured_names.extend(expected_names.unwrap_or_default());
        Ok(ExpressionKind::Logical { stop_at: true, operands })
    }

    /// Returns the variable for `parts`, a sequence or `None`, and the conditions that its items match `patterns`.
    fn lower_parts(
        &mut self,
        parts: Expression,
        patterns: impl IntoIterator<Item = &'a Pattern>,
        captures: &mut Captures<'a>,
    ) -> Result<(VariableId, Vec<Expression>)> {
        let (line, variable, item) =
            (parts.line, self.create_capture_temporary(captures), self.create_capture_temporary(captures));
        let mut conditions = vec![assign_unless_none(variable, parts)];
        for (index, pattern) in patterns.into_iter().enumerate() {
            conditions.push(assign_in_condition(item, read_item(variable, index, line)));
            conditions.push(self.lower_pattern(pattern, item, captures)?);
        }
        Ok((variable, conditions))
    }

    fn lower_sequence_pattern(
        &mut self,
        pattern: &'a PatternMatchSequence,
        subject: VariableId,
        captures: &mut Captures<'a>,
    ) -> Result<Vec<Expression>> {
        let (line, patterns) = (self.find_line(pattern), &pattern.patterns);
        if let Some(second_star) = patterns.iter().filter(|item| item.is_match_star()).nth(1) {
            return Err(Refusal::new(second_star, "a sequence pattern can have only one starred name"));
        }
        let star_index = patterns
            .iter()
            .position(Pattern::is_match_star)
            .map_or(Constant::None, |index| Constant::Int(index as i64));
        let arguments = vec![
            subject.read_at(line),
            Constant::Int(patterns.len() as i64).at_line(line),
            star_index.at_line(line),
            Constant::Bool(patterns.iter().any(|item| item.as_match_star().is_some_and(|star| star.name.is_some())))
                .at_line(line),
        ];
        let parts = self.call_library("_patterns", "match_sequence", arguments, line);
        Ok(self.lower_parts(parts, patterns, captures)?.1)
    }

    fn lower_mapping_pattern(
        &mut self,
        pattern: &'a PatternMatchMapping,
        subject: VariableId,
        captures: &mut Captures<'a>,
    ) -> Result<Vec<Expression>> {
        let line = self.find_line(pattern);
        let keys = build_tuple(self.lower_items(&pattern.keys)?).at_line(line);
        let arguments = vec![subject.read_at(line), keys, Constant::Bool(pattern.rest.is_some()).at_line(line)];
        let parts = self.call_library("_patterns", "match_mapping", arguments, line);
        let (values, mut conditions) = self.lower_parts(parts, &pattern.patterns, captures)?;
        conditions.extend(self.lower_capture(
            pattern.rest.as_ref(),
            read_item(values, pattern.keys.len(), line),
            captures,
        )?);
        Ok(conditions)
    }

    fn lower_class_pattern(
        &mut self,
        pattern: &'a PatternMatchClass,
        subject: VariableId,
        captures: &mut Captures<'a>,
    ) -> Result<Vec<Expression>> {
        let (line, class) = (self.find_line(pattern), self.lower_expression(&pattern.cls)?);
        let (positional, keywords) = (&pattern.arguments.patterns, &pattern.arguments.keywords);
        let matches_itself = matches!(class.as_constant(), Some(Constant::Builtin(name)) if &**name != "type" && TYPE_NAMES.contains(&&**name));
        if keywords.is_empty() && positional.len() <= usize::from(matches_itself) {
            let type_test =
                Constant::Builtin("isinstance".into()).at_line(line).call_with(vec![subject.read_at(line), class]);
            let inner = positional.iter().map(|inner| self.lower_pattern(inner, subject, captures));
            return [Ok(type_test)].into_iter().chain(inner).collect();
        }
        self.link_class_runtime();
        let names =
            Constant::Tuple(keywords.iter().map(|keyword| Constant::Str(keyword.attr.as_str().into())).collect());
        let arguments = vec![
            subject.read_at(line),
            class,
            Constant::Int(positional.len() as i64).at_line(line),
            names.at_line(line),
        ];
        let parts = self.call_library("_patterns", "match_class", arguments, line);
        Ok(self
            .lower_parts(parts, positional.iter().chain(keywords.iter().map(|keyword| &keyword.pattern)), captures)?
            .1)
    }
}

fn read_item(sequence: VariableId, index: usize, line: u32) -> Expression {
    let index = Index::Key(Constant::Int(index as i64).at_line(line));
    ExpressionKind::Subscript(Box::new(Subscript { object: sequence.read_at(line), index })).at_line(line)
}

fn refuse_irrefutable(pattern: &Pattern) -> Refusal {
    Refusal::new(pattern, "the pattern matches everything, so the later ones are unreachable")
        .with_help("to compare with a constant, use a dotted name or a guard")
}
