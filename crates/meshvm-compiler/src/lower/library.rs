//! Links the definitions of `library/` that a program can reach. `library/README.md` describes its conventions.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use indexmap::IndexMap;
use ruff_python_ast::helpers::any_over_expr;
use ruff_python_ast::visitor::Visitor;
use ruff_python_ast::{Expr, Stmt, StmtFunctionDef};
use ruff_text_size::TextRange;
use rustc_hash::FxHashSet;

use super::Lowerer;
use super::module::get_simple_assignment;
use super::scope::Symbol;
use super::unit::CodeSource;
use crate::bindings::{Bindings, get_bound_name};
use crate::ir::{Constant, Expression, Statement, StatementKind};
use crate::survey::Survey;

macro_rules! include_modules {
    ($($name:literal),*) => {
        [("_prelude", LazyLock::new(|| LibraryModule::parse(include_str!("../prelude.py")))),
        $(($name, LazyLock::new(|| LibraryModule::parse(include_str!(concat!("../../library/", $name, ".py")))))),*]
    };
}

/// In the order of initialization: the top level of a module uses only earlier ones.
static MODULES: [(&str, LazyLock<LibraryModule>); 28] = include_modules![
    "_generators",
    "_patterns",
    "_classes",
    "_operators",
    "_conversions",
    "_containers",
    "_methods",
    "_borrowed_methods",
    "_parameters",
    "_children",
    "_combining",
    "builtins",
    "_slots",
    "abc",
    "operator",
    "itertools",
    "heapq",
    "bisect",
    "collections",
    "_calendar",
    "functools",
    "contextlib",
    "enum",
    "copy",
    "dataclasses",
    "typing",
    "statistics"
];
/// The modules whose `@register` functions every program with classes needs.
const CLASS_RUNTIME_MODULES: [&str; 6] =
    ["_generators", "_classes", "_operators", "_conversions", "_containers", "_methods"];
/// The types whose comparisons, hash and `repr` a program can take as values.
const VALUE_TYPES: [&str; 11] =
    ["object", "int", "float", "str", "bytes", "list", "tuple", "range", "dict", "set", "frozenset"];
/// The types that have methods with fallbacks in the prelude.
const RECEIVER_TYPES: [&str; 5] = ["list", "set", "frozenset", "dict", "re.Pattern"];

struct LibraryModule {
    /// The top-level statement that binds each name, in source order.
    definitions: IndexMap<&'static str, &'static Stmt>,
}

impl LibraryModule {
    fn parse(text: &str) -> Self {
        let statements = Box::leak(Box::new(crate::parse::parse_program(text).expect("the library is valid Python")));
        let list_names = |statement| {
            Bindings::of_statements([statement]).binding_counts.into_keys().map(move |name| (name, statement))
        };
        Self {
            definitions: statements.iter().filter(|statement| !statement.is_if_stmt()).flat_map(list_names).collect(),
        }
    }
}

fn find_module(name: &str) -> Option<usize> {
    MODULES.iter().position(|(candidate, _)| *candidate == name)
}

/// Returns the names of the modules that a program can import.
pub(super) fn list_public_modules() -> impl Iterator<Item = &'static str> {
    MODULES.iter().map(|(name, _)| *name).filter(|name| !name.starts_with('_') && *name != "builtins")
}

/// Returns the names that a program can import from `module`.
pub(super) fn list_public_members(module: &str) -> impl Iterator<Item = &'static str> + use<> {
    let definitions = find_module(module).into_iter().flat_map(|index| &MODULES[index].1.definitions);
    definitions
        .filter(|(name, statement)| !name.starts_with('_') && !statement.is_import_from_stmt())
        .map(|(name, _)| *name)
}

/// Returns the arguments of the `@register` decorators of `function`.
fn list_registered_names(function: &'static StmtFunctionDef) -> impl Iterator<Item = &'static str> {
    let calls = function.decorator_list.iter().filter_map(|decorator| decorator.expression.as_call_expr());
    calls.flat_map(|call| &call.arguments.args).filter_map(Expr::as_string_literal_expr).map(|name| name.value.to_str())
}

/// The name under which the VM finds each `@register` function, with its module and its own name.
static REGISTRATIONS: LazyLock<Vec<(String, &str, &str)>> = LazyLock::new(|| {
    let mut registrations = Vec::new();
    for (module, library) in MODULES.iter().filter(|(name, _)| CLASS_RUNTIME_MODULES.contains(name)) {
        for function in library.definitions.values().filter_map(|statement| statement.as_function_def_stmt()) {
            for pattern in list_registered_names(function) {
                // `list|tuple.index` stands for two names.
                let (owners, suffix) = pattern.split_at(pattern.rfind('.').unwrap_or(pattern.len()));
                registrations.extend(
                    owners.split('|').map(|owner| (format!("{owner}{suffix}"), *module, function.name.as_str())),
                );
            }
        }
    }
    registrations
});

/// Whether the class runtime gives some builtin type the method `name`.
pub(super) fn is_runtime_method(name: &str) -> bool {
    REGISTRATIONS.iter().any(|(registered, ..)| {
        !registered.contains(':') && registered.rsplit_once('.').is_some_and(|(_, method)| method == name)
    })
}

/// Returns the function of `_methods.py` that is the special method `name` of the builtin type `owner`, and of others.
pub(super) fn find_shared_method(owner: &str, name: &str) -> Option<&'static StmtFunctionDef> {
    let find_registration =
        |owner| REGISTRATIONS.iter().find(|(registered, ..)| registered.split_once('.') == Some((owner, name)));
    let registration = find_registration("any").or_else(|| find_registration(owner).filter(|_| owner != "object"));
    let (_, module, function_name) = registration.filter(|_| name != "__new__")?;
    MODULES[find_module(module)?].1.definitions[function_name].as_function_def_stmt()
}

#[derive(Default)]
pub(super) struct Linker {
    /// By the index of the module and of the definition in it, in the order of first use.
    symbols: IndexMap<(usize, usize), Symbol>,
    lowered_count: usize,
    /// The statements that create the linked classes and variables, with the keys of `symbols`.
    pub(super) initializers: BTreeMap<(usize, usize), Statement>,
    pub(super) has_class_runtime: bool,
    /// Whether any file names `map_parallel` or `ChildError`.
    pub(super) has_children: bool,
    /// Where the main file first names `map_parallel`.
    pub(super) fork_range: Option<TextRange>,
    /// The registered names of the methods that `link_checked_method` has copied, and the names that all types have a copy of.
    checked_methods: FxHashSet<String>,
    /// Of the classes and functions that were lowered.
    pub(super) survey: Survey<'static>,
}

impl Lowerer<'_> {
    /// Returns what `name` refers to if no scope of the current code binds it.
    pub(super) fn link_builtin(&mut self, name: &str) -> Option<Symbol> {
        if let CodeSource::Library(module) = self.code_source
            && let Some(symbol) = self.link_definition(module, name)
        {
            return Some(symbol);
        }
        (self.link_definition("_prelude", &format!("builtin_{name}")))
            .or_else(|| self.link_native(name).filter(|_| self.is_in_library() || !name.starts_with('_')))
            .or_else(|| self.link_member("builtins", name).inspect(|_| self.link_class_runtime()))
    }

    /// Returns the member `name` of a module that is written in Python or native.
    pub(super) fn link_member(&mut self, module: &str, name: &str) -> Option<Symbol> {
        let is_visible = list_public_members(module).any(|member| member == name);
        is_visible
            .then(|| self.link_definition(module, name))
            .flatten()
            .or_else(|| self.link_native(&format!("{module}.{name}")))
    }

    /// Returns the native builtin `name`, and links its fallback if it has one.
    fn link_native(&mut self, name: &str) -> Option<Symbol> {
        if !meshvm_vm::is_builtin(name) {
            return None;
        }
        self.link_fallback(name);
        Some(Symbol::Constant(Constant::Builtin(name.into())))
    }

    /// Returns a call of the library function `name`, for generated code.
    pub(super) fn call_library(
        &mut self,
        module: &str,
        name: &str,
        arguments: Vec<Expression>,
        line: u32,
    ) -> Expression {
        let Some(Symbol::Constant(function)) = self.link_definition(module, name) else {
            unreachable!("{module}.py does not define the function {name}")
        };
        function.at_line(line).call_with(arguments)
    }

    pub(super) fn link_method_fallbacks(&mut self, method: &str) {
        if method == "isocalendar" {
            for native_name in ["datetime.date.isocalendar", "datetime.datetime.isocalendar"] {
                self.register_function(native_name, "_calendar", "compute_iso_calendar");
            }
        }
        for receiver_type in RECEIVER_TYPES {
            self.link_fallback(&format!("{receiver_type}.{method}"));
        }
    }

    fn link_fallback(&mut self, native_name: &str) {
        self.register_function(
            native_name,
            "_prelude",
            &format!("fallback_{}", native_name.replace('.', "_").to_lowercase()),
        );
    }

    /// Links the functions through which the VM calls special methods.
    pub(super) fn link_class_runtime(&mut self) {
        if !std::mem::replace(&mut self.linker.has_class_runtime, true) {
            for (registered_name, module, name) in REGISTRATIONS.iter() {
                self.register_function(registered_name, module, name);
            }
        }
    }

    /// Links the function through which the VM reads a slot from its class.
    pub(super) fn link_slot_descriptors(&mut self) {
        if self.linker.has_class_runtime && self.survey.may_declare_slots() {
            self.register_function("slots:descriptor", "_slots", "get_slot_descriptor");
        }
    }

    /// Gives every builtin type its own copy of the special method `name`, which the program reads from an unknown type.
    pub(super) fn link_checked_methods(&mut self, name: &str) {
        if !self.is_in_library() && name.starts_with("__") && !self.linker.checked_methods.contains(name) {
            self.linker.checked_methods.insert(name.to_owned());
            let registered_owners = REGISTRATIONS.iter().filter_map(|(registered, ..)| registered.rsplit_once('.'));
            let owners =
                registered_owners.filter(|(owner, method)| *method == name && !["any", "bool"].contains(owner));
            for owner in owners.map(|(owner, _)| owner).chain(VALUE_TYPES).filter(|owner| meshvm_vm::is_builtin(owner))
            {
                self.link_checked_method(owner, name);
            }
        }
    }

    /// Gives the builtin type `owner` its own copy of the shared method `name`, which checks the type of its receiver.
    /// Every lookup finds that copy, so `cls.__hash__ is str.__hash__` stays true for a subclass.
    pub(super) fn link_checked_method(&mut self, owner: &str, name: &str) {
        let registered_name = format!("{owner}.{name}");
        let Some(definition) = find_shared_method(owner, name) else { return };
        if !self.linker.checked_methods.insert(registered_name.clone()) {
            return;
        }
        self.link_class_runtime();
        let id = self.reserve_function();
        self.enter_unit(CodeSource::Library("_methods"), |lowerer| lowerer.lower_definition(id, definition))
            .expect("_methods.py is valid");
        let heir = [("int", "bool"), ("object", "BaseException")].into_iter().find(|(base, _)| *base == owner);
        if let Some((_, heir)) = heir.filter(|_| name != "__repr__") {
            self.module.fallbacks.shift_insert(0, format!("{heir}.{name}"), id);
        }
        self.module.fallbacks.insert(format!("checked:{}", id.0), id);
        // The VM takes the first match, which must not be `any.name`.
        self.module.fallbacks.shift_insert(0, registered_name, id);
        let receiver = self.module.functions[id.0].locals[0];
        if owner == "object" {
            let parameters = self.module.functions[id.0].locals[..definition.parameters.len()].iter();
            let arguments =
                [Constant::Str(name.into()).at_line(0)].into_iter().chain(parameters.map(|id| id.read_at(0)));
            let call = self.call_library("_borrowed_methods", "call_object_method", arguments.collect(), 0);
            self.module.functions[id.0].body = vec![StatementKind::Return(call).at_line(0)];
            return;
        }
        let [owner, name] = [Constant::Builtin(owner.into()), Constant::Str(name.into())];
        let operands = vec![receiver.read_at(0), owner.clone().at_line(0)];
        let is_instance = Constant::Builtin("isinstance".into()).at_line(0).call_with(operands);
        let arguments = vec![owner.at_line(0), name.at_line(0), receiver.read_at(0)];
        let rejection = self.call_library("_borrowed_methods", "call_borrowed_method", arguments, 0);
        let check = Statement::run_if(is_instance.negate(), vec![Statement::evaluate(rejection)]);
        self.module.functions[id.0].body.insert(0, check);
    }

    fn register_function(&mut self, registered_name: &str, module: &str, name: &str) {
        if let Some(Symbol::Constant(Constant::Function(function))) = self.link_definition(module, name) {
            self.module.fallbacks.insert(registered_name.to_owned(), function);
        }
    }

    pub(super) fn link_definition(&mut self, module: &str, name: &str) -> Option<Symbol> {
        let module_index = find_module(module)?;
        let (index, _, &statement) = MODULES[module_index].1.definitions.get_full(name)?;
        if let Some(symbol) = self.linker.symbols.get(&(module_index, index)) {
            return Some(symbol.clone());
        }
        let symbol = match (statement, get_simple_assignment(statement)) {
            (Stmt::ImportFrom(import), _) => {
                let alias = import.names.iter().find(|alias| get_bound_name(alias) == name)?;
                let source = import.module.as_ref()?.as_str();
                let native_name = format!("{source}.{}", alias.name);
                return self
                    .link_definition(source, &alias.name)
                    .or_else(|| self.link_native(native_name.trim_start_matches("builtins.")));
            }
            _ if (module, name) == ("_parameters", "TEXT") => {
                return Some(Symbol::Constant(Constant::Str(self.parameters.into())));
            }
            (Stmt::FunctionDef(_), _) => Symbol::Constant(Constant::Function(self.reserve_function())),
            (_, Some((_, Expr::Name(original)))) => return self.link_definition(module, &original.id),
            (_, Some((_, value)))
                if !any_over_expr(value, Expr::is_name_expr)
                    && let Some(constant) = self.evaluate_constant(value) =>
            {
                return Some(Symbol::Constant(constant));
            }
            (Stmt::ClassDef(class), _)
                if let Some(constant) = self.enter_unit(CodeSource::Library(MODULES[module_index].0), |lowerer| {
                    lowerer.evaluate_exception_class(class)
                }) =>
            {
                return Some(Symbol::Constant(constant));
            }
            _ => {
                let variable = self.create_variable(name, None);
                self.get_variable(variable).is_class = statement.is_class_def_stmt();
                Symbol::Variable(variable)
            }
        };
        self.linker.symbols.insert((module_index, index), symbol.clone());
        Some(symbol)
    }

    /// Lowers every linked definition, including those that they link in turn.
    pub(super) fn lower_linked_definitions(&mut self) {
        while let Some((&(module_index, index), symbol)) = self.linker.symbols.get_index(self.linker.lowered_count) {
            let (symbol, (module, library)) = (symbol.clone(), &MODULES[module_index]);
            let statement = library.definitions[index];
            self.linker.survey.visit_stmt(statement);
            let value = self.enter_unit(CodeSource::Library(module), |lowerer| match (statement, &symbol) {
                (Stmt::FunctionDef(function), Symbol::Constant(Constant::Function(id))) => {
                    lowerer.lower_definition(*id, function)
                }
                (Stmt::ClassDef(class), _) => lowerer.lower_class(class),
                _ => {
                    lowerer.lower_expression(get_simple_assignment(statement).expect("a definition is an assignment").1)
                }
            });
            let value = value.unwrap_or_else(|refusal| panic!("{module}.py is invalid: {refusal:?}"));
            if let Symbol::Variable(variable) = symbol {
                self.linker.initializers.insert((module_index, index), Statement::assign(variable, value));
            }
            if let (Symbol::Constant(Constant::Function(id)), "_prelude") = (&symbol, *module) {
                let name = &mut self.module.functions[id.0].name;
                name.drain(..=name.find('_').expect("prelude names have a prefix"));
            }
            self.linker.lowered_count += 1;
        }
    }
}
