//! The intermediate representation: a tree with resolved names that contains only supported constructs.

use std::rc::Rc;

use indexmap::{IndexMap, IndexSet};
use meshvm_vm::bytecode::{BinaryOperator, Collection, CompareOperator, Conversion, UnaryOperator};
use ruff_text_size::TextSize;

/// An index into [`Module::variables`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct VariableId(pub(crate) usize);

/// An index into [`Module::functions`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FunctionId(pub(crate) usize);

/// Identifies the loop of a `Break` or `Continue`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LoopId(pub(crate) usize);

#[derive(Default)]
pub(crate) struct Module {
    /// Function 0 is the entry point.
    pub(crate) functions: Vec<Function>,
    pub(crate) variables: Vec<Variable>,
    /// The library functions that the VM calls, by the name under which it finds them.
    pub(crate) fallbacks: IndexMap<String, FunctionId>,
    /// Whether `main` is decorated with `@atomic`.
    pub(crate) is_atomic: bool,
    /// Whether the result of a comparison may be other than a bool.
    pub(crate) defines_comparisons: bool,
    /// Whether the entry point runs modules that `main` imports.
    pub(crate) has_hoisted_imports: bool,
}

#[derive(Default)]
pub(crate) struct Variable {
    pub(crate) name: String,
    /// The function whose frame holds the variable; `None` for a global.
    pub(crate) owner: Option<FunctionId>,
    /// Whether a nested function refers to it.
    pub(crate) is_captured: bool,
    /// Whether a `nonlocal` statement refers to it.
    pub(crate) is_nonlocal: bool,
    /// Whether the assignments of its own scope all precede its first capture.
    pub(crate) is_final: bool,
    /// Whether `del` or the end of an `except` clause can unbind it.
    pub(crate) is_deleted: bool,
    /// Whether `:=` can change it while an enclosing expression still needs its previous value.
    pub(crate) is_assigned_inline: bool,
    /// Whether a top-level `class` statement is its only assignment.
    pub(crate) is_class: bool,
    /// A global whose only value is a generator function with cleanup code.
    pub(crate) is_cleanup_generator: bool,
}

impl Variable {
    /// Whether the names that import it can refer to it instead of a copy.
    pub(crate) fn is_stable(&self) -> bool {
        self.is_class || self.is_cleanup_generator
    }

    pub(crate) fn needs_cell(&self) -> bool {
        self.is_captured && (self.is_nonlocal || !self.is_final)
    }
}

#[derive(Default)]
pub(crate) struct Function {
    pub(crate) name: String,
    /// The file and the offset reported when the function exceeds a limit.
    pub(crate) file: usize,
    pub(crate) offset: TextSize,
    pub(crate) line: u32,
    pub(crate) signature: Signature,
    pub(crate) captures: IndexSet<VariableId>,
    /// The named parameters, `*args`, `**kwargs`, and then the other variables of the function's own scope.
    pub(crate) locals: Vec<VariableId>,
    pub(crate) is_generator: bool,
    pub(crate) body: Vec<Statement>,
}

#[derive(Default)]
pub(crate) struct Signature {
    /// One entry per named parameter.
    pub(crate) defaults: Vec<ParameterDefault>,
    pub(crate) positional_only_count: usize,
    pub(crate) positional_count: usize,
    pub(crate) has_variadic_positional: bool,
    pub(crate) has_variadic_keyword: bool,
}

impl Signature {
    /// Returns the signature of a function with one required parameter.
    pub(crate) fn unary() -> Self {
        Self { defaults: vec![ParameterDefault::Required], positional_count: 1, ..Self::default() }
    }
}

pub(crate) enum ParameterDefault {
    Required,
    Constant(Constant),
    Computed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Constant {
    None,
    Bool(bool),
    Int(i64),
    /// An int beyond 64 bits.
    BigInt(Rc<num_bigint::BigInt>),
    /// The bits of an `f64`, so that `0.0` and `-0.0` differ.
    Float(u64),
    Str(Rc<str>),
    Bytes(Rc<[u8]>),
    Tuple(Rc<[Constant]>),
    Builtin(Rc<str>),
    ExceptionClass {
        name: Rc<str>,
        base: Rc<Constant>,
    },
    /// A function without captures and computed defaults.
    Function(FunctionId),
}

pub(crate) struct Statement {
    pub(crate) kind: StatementKind,
    /// 0 in the library.
    pub(crate) line: u32,
}

pub(crate) enum StatementKind {
    Evaluate(Expression),
    Assign {
        targets: Vec<Target>,
        value: Expression,
    },
    Augment {
        target: Target,
        operator: BinaryOperator,
        value: Expression,
    },
    Delete(Target),
    /// Like `Delete`, but the variable may already be unbound.
    Unbind(VariableId),
    /// Adds `item` to the collection under construction in a temporary variable.
    Append {
        collection: VariableId,
        item: Item,
    },
    If {
        branches: Vec<(Expression, Vec<Statement>)>,
        otherwise: Vec<Statement>,
    },
    While {
        id: LoopId,
        condition: Expression,
        body: Vec<Statement>,
        otherwise: Vec<Statement>,
    },
    For {
        id: LoopId,
        target: Target,
        iterable: Expression,
        body: Vec<Statement>,
        otherwise: Vec<Statement>,
    },
    Break(LoopId),
    Continue(LoopId),
    Return(Expression),
    Yield(Expression),
    Raise(Expression),
    Reraise(VariableId),
    /// `handler` runs for every exception of `body`, which it finds in the temporary variable `exception`.
    Try {
        body: Vec<Statement>,
        exception: VariableId,
        handler: Vec<Statement>,
        otherwise: Vec<Statement>,
    },
    Finally {
        body: Vec<Statement>,
        finalizer: Vec<Statement>,
    },
    /// Runs `body`. `locals` exist only in it and start unbound.
    Scope {
        locals: Vec<VariableId>,
        body: Vec<Statement>,
    },
}

impl StatementKind {
    pub(crate) fn at_line(self, line: u32) -> Statement {
        Statement { kind: self, line }
    }
}

impl Statement {
    pub(crate) fn assign(variable: VariableId, value: Expression) -> Self {
        let line = value.line;
        StatementKind::Assign { targets: vec![Target::Variable(variable)], value }.at_line(line)
    }

    pub(crate) fn evaluate(expression: Expression) -> Self {
        let line = expression.line;
        StatementKind::Evaluate(expression).at_line(line)
    }

    pub(crate) fn run_if(condition: Expression, body: Vec<Self>) -> Self {
        let line = condition.line;
        StatementKind::If { branches: vec![(condition, body)], otherwise: Vec::new() }.at_line(line)
    }

    /// Returns `raise class(*arguments)` for a builtin exception class.
    pub(crate) fn raise_builtin(class: &str, arguments: Vec<Expression>, line: u32) -> Self {
        StatementKind::Raise(Constant::Builtin(class.into()).at_line(line).call_with(arguments)).at_line(line)
    }
}

pub(crate) enum Target {
    Variable(VariableId),
    Subscript(Box<Subscript>),
    Attribute(Box<Expression>, Rc<str>),
    Unpack { targets: Vec<Target>, starred: Option<usize> },
}

pub(crate) struct Subscript {
    pub(crate) object: Expression,
    pub(crate) index: Index,
}

pub(crate) enum Index {
    Key(Expression),
    /// Start, stop and step.
    Slice(Box<[Expression; 3]>),
}

pub(crate) struct Expression {
    pub(crate) kind: ExpressionKind,
    /// 0 in the library.
    pub(crate) line: u32,
}

pub(crate) enum ExpressionKind {
    Constant(Constant),
    Variable(VariableId),
    /// `variable := value`.
    Assign(VariableId, Box<Expression>),
    Closure {
        function: FunctionId,
        computed_defaults: Vec<Expression>,
    },
    Unary(UnaryOperator, Box<Expression>),
    Binary(BinaryOperator, Box<Expression>, Box<Expression>),
    Compare(Box<Expression>, Vec<(CompareOperator, Expression)>),
    /// The first operand whose truth is `stop_at`, or else the last: `or` stops at `true` and `and` at `false`.
    Logical {
        stop_at: bool,
        operands: Vec<Expression>,
    },
    Conditional {
        condition: Box<Expression>,
        if_true: Box<Expression>,
        if_false: Box<Expression>,
    },
    Collection(Collection, Vec<Item>),
    Subscript(Box<Subscript>),
    Attribute(Box<Expression>, Rc<str>),
    Format {
        value: Box<Expression>,
        conversion: Conversion,
        specification: Box<Expression>,
    },
    Concatenate(Vec<Expression>),
    Iterator(Box<Expression>),
    Call(Box<Expression>, Arguments),
    CallMethod(Box<Expression>, Rc<str>, Arguments),
    CallStarred {
        callee: Box<Expression>,
        positional: Vec<Item>,
        keywords: Vec<Item>,
    },
    MatchException(VariableId, Box<Expression>),
    /// Yields the item, and evaluates to what the generator is sent.
    Yield(Box<Expression>),
    /// Runs `body` and evaluates to the variable `result`. `locals` exist only in the block and start unbound.
    Block {
        locals: Vec<VariableId>,
        body: Vec<Statement>,
        result: VariableId,
    },
}

impl ExpressionKind {
    pub(crate) fn at_line(self, line: u32) -> Expression {
        Expression { kind: self, line }
    }
}

impl Constant {
    pub(crate) fn at_line(self, line: u32) -> Expression {
        ExpressionKind::Constant(self).at_line(line)
    }
}

impl VariableId {
    pub(crate) fn read_at(self, line: u32) -> Expression {
        ExpressionKind::Variable(self).at_line(line)
    }
}

impl Expression {
    pub(crate) fn as_constant(&self) -> Option<&Constant> {
        match &self.kind {
            ExpressionKind::Constant(constant) => Some(constant),
            _ => None,
        }
    }

    pub(crate) fn call_with(self, values: Vec<Self>) -> Self {
        let line = self.line;
        ExpressionKind::Call(Box::new(self), Arguments { values, keywords: Vec::new() }).at_line(line)
    }

    pub(crate) fn compare_with(self, operator: CompareOperator, right: Self) -> Self {
        let line = self.line;
        ExpressionKind::Compare(Box::new(self), vec![(operator, right)]).at_line(line)
    }

    pub(crate) fn negate(self) -> Self {
        let line = self.line;
        ExpressionKind::Unary(UnaryOperator::Not, Box::new(self)).at_line(line)
    }
}

pub(crate) enum Item {
    Single(Expression),
    Pair(Expression, Expression),
    /// `*items` or `**items`.
    Spread(Expression),
}

impl Item {
    pub(crate) fn as_single(&self) -> Option<&Expression> {
        match self {
            Self::Single(expression) => Some(expression),
            _ => None,
        }
    }
}

pub(crate) struct Arguments {
    pub(crate) values: Vec<Expression>,
    /// The names of the last `values`, as `Str`s.
    pub(crate) keywords: Vec<Constant>,
}
