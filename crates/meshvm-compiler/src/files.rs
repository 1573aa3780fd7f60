//! The files of a program: the main file, and the modules that it imports directly or indirectly.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use indexmap::IndexSet;
use meshvm_vm::limits::NAME_BYTES_MAX;
use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::{Stmt, StmtImportFrom, Suite};
use ruff_text_size::{Ranged, TextSize};

use crate::bindings::{Bindings, is_script_guard, is_type_checking_block};
use crate::error::CompileError;
use crate::expansion_limits::ExpansionChecker;
use crate::parse::{SOURCE_BYTES_MAX, check_source_size, parse_program, run_on_large_stack};
use crate::source::{Refusal, Source};

/// The text of modules by their path from the main file's directory, such as `helpers.py` or `package/__init__.py`.
pub type Modules = BTreeMap<String, String>;

/// No file replaces these modules, as none replaces those that CPython has loaded before it runs a program.
const PRELOADED_MODULES: [&str; 12] = [
    "meshvm",
    "math",
    "json",
    "re",
    "decimal",
    "datetime",
    "hashlib",
    "typing",
    "collections",
    "itertools",
    "abc",
    "__future__",
];
/// Above `SOURCE_BYTES_MAX`, so that a data file given by mistake is refused without reading all of it.
const FILE_BYTES_MAX: u64 = 32 * SOURCE_BYTES_MAX as u64;

pub(crate) struct SourceFile {
    /// `None` for the main file.
    pub(crate) path: Option<String>,
    /// The dotted name of the module.
    pub(crate) name: String,
    pub(crate) source: Source,
    pub(crate) statements: Suite,
    /// If there are any, `statements` is empty.
    pub(crate) syntax_errors: Vec<Refusal>,
    /// The dotted names that may be modules which this file imports.
    pub(crate) imported_names: IndexSet<String>,
    /// Those of them that the top level imports unconditionally, with the end of the first such statement.
    pub(crate) import_ends: BTreeMap<String, TextSize>,
}

impl SourceFile {
    /// `total_bytes` is the length of `text` and all earlier files.
    fn parse(
        path: Option<String>,
        name: String,
        text: &str,
        total_bytes: usize,
        checker: &mut ExpansionChecker,
    ) -> Self {
        let size_check = check_source_size(total_bytes);
        let source = Source::new(if size_check.is_ok() { text } else { "" });
        let parsed = size_check.map_err(|refusal| vec![refusal]).and_then(|()| parse_program(source.text()));
        let (statements, syntax_errors) = match parsed {
            Ok(statements) if let Err(refusal) = checker.check_file(&statements) => (Suite::default(), vec![refusal]),
            Ok(statements) => (statements, Vec::new()),
            Err(refusals) => (Suite::default(), refusals),
        };
        Self {
            path,
            name,
            source,
            statements,
            syntax_errors,
            imported_names: IndexSet::new(),
            import_ends: BTreeMap::new(),
        }
    }

    fn find_import_ends(&self) -> BTreeMap<String, TextSize> {
        let imports =
            self.statements.iter().filter(|statement| matches!(statement, Stmt::Import(_) | Stmt::ImportFrom(_)));
        // The map keeps the last end of each name.
        let list_ends = |import: &Stmt| {
            let (mut collector, end) = (ImportCollector { file: self, names: IndexSet::new() }, import.end());
            collector.visit_stmt(import);
            collector.names.into_iter().map(move |name| (name, end))
        };
        imports.rev().flat_map(list_ends).collect()
    }

    pub(crate) fn is_package(&self) -> bool {
        self.path.as_ref().is_some_and(|path| path.ends_with("/__init__.py"))
    }

    pub(crate) fn locate_refusal(&self, refusal: Refusal) -> CompileError {
        CompileError { file: self.path.clone(), ..self.source.locate_refusal(refusal) }
    }

    /// Returns the absolute name of the module of `import`, unless that is relative and leaves the top-level package.
    pub(crate) fn resolve_module_name(&self, import: &StmtImportFrom) -> Option<String> {
        let mut parts = Vec::new();
        if import.level > 0 {
            parts.extend(self.path.as_ref()?.split('/'));
            parts.truncate(parts.len().checked_sub(import.level as usize).filter(|length| *length > 0)?);
        }
        parts.extend(import.module.as_deref());
        Some(parts.join("."))
    }
}

/// Returns `a`, `a.b` and `a.b.c` for the module `a.b.c`.
pub(crate) fn list_module_chain(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('.').map(|(index, _)| &name[..index]).chain([name])
}

/// Collects the dotted names that may be imported modules.
struct ImportCollector<'a> {
    file: &'a SourceFile,
    names: IndexSet<String>,
}

impl ImportCollector<'_> {
    /// Adds `name` after its packages.
    fn add_name(&mut self, name: &str) {
        if name.len() <= NAME_BYTES_MAX && !self.names.contains(name) {
            name.rsplit_once('.').into_iter().for_each(|(package, _)| self.add_name(package));
            self.names.insert(name.to_owned());
        }
    }
}

impl StatementVisitor<'_> for ImportCollector<'_> {
    fn visit_stmt(&mut self, statement: &Stmt) {
        match statement {
            Stmt::Import(import) => import.names.iter().for_each(|alias| self.add_name(&alias.name)),
            Stmt::ImportFrom(import) if let Some(module) = self.file.resolve_module_name(import) => {
                import.names.iter().for_each(|alias| self.add_name(&format!("{module}.{}", alias.name)));
            }
            _ if is_script_guard(statement) || is_type_checking_block(statement) => {}
            _ => statement_visitor::walk_stmt(self, statement),
        }
    }
}

/// Parses the main file `source` and the modules that it reaches. The main file is first.
pub(crate) fn parse_files(source: &str, read_file: &mut dyn FnMut(&str) -> Option<String>) -> Vec<SourceFile> {
    let (mut total_bytes, mut checker) = (source.len(), ExpansionChecker::default());
    let mut files = vec![SourceFile::parse(None, "__main__".to_owned(), source, total_bytes, &mut checker)];
    let mut visited_names = BTreeSet::new();
    let mut index = 0;
    while let Some(file) = files.get(index) {
        let mut collector = ImportCollector { file, names: IndexSet::new() };
        collector.visit_body(&file.statements);
        let mut names = collector.names;
        names.retain(|name| !name.split('.').next().is_some_and(|package| PRELOADED_MODULES.contains(&package)));
        files[index].imported_names.clone_from(&names);
        files[index].import_ends = files[index].find_import_ends();
        for name in names {
            if total_bytes > SOURCE_BYTES_MAX || !visited_names.insert(name.clone()) {
                continue;
            }
            let paths = ["/__init__.py", ".py"].map(|suffix| name.replace('.', "/") + suffix);
            if let Some((text, path)) = paths.into_iter().find_map(|path| Some((read_file(&path)?, path))) {
                total_bytes += text.len();
                files.push(SourceFile::parse(Some(path), name, &text, total_bytes, &mut checker));
            }
        }
        index += 1;
    }
    for name in list_shadowed_directories(&files) {
        let path = name.replace('.', "/") + "/__init__.py";
        files.push(SourceFile::parse(Some(path), name, "", 0, &mut checker));
    }
    files
}

/// Returns the packages without `__init__.py` whose name their parent package binds. Each needs a top level that rebinds it.
fn list_shadowed_directories(files: &[SourceFile]) -> Vec<String> {
    let mut directories: BTreeSet<_> = files.iter().flat_map(|file| list_module_chain(&file.name)).collect();
    for file in files {
        directories.remove(file.name.as_str());
    }
    let bound_names = files.iter().filter(|file| file.is_package()).flat_map(|package| {
        let names = Bindings::of_statements(&package.statements).binding_counts.into_keys();
        names.map(|name| format!("{}.{name}", package.name))
    });
    bound_names.filter(|name| directories.contains(name.as_str())).collect()
}

/// The names that the top level of a package assigns after it has imported its submodule of that name. Only the first
/// import of a submodule rebinds the name.
pub(crate) struct Reassignments<'a> {
    /// For each name, the first statement that reassigns it if all branches are taken.
    pub(crate) possible: BTreeMap<&'a str, &'a Stmt>,
    /// Likewise if no branch is taken.
    pub(crate) certain: BTreeMap<&'a str, &'a Stmt>,
    /// For each module, the start of the first statement that leads to it through any imports, also those of functions.
    pub(crate) import_offsets: BTreeMap<String, TextSize>,
}

impl<'a> Reassignments<'a> {
    pub(crate) fn new(files: &'a [SourceFile], package: &'a SourceFile) -> Self {
        let mut pending_files: BTreeMap<_, _> = files.iter().map(|file| (&file.name, file)).collect();
        pending_files.retain(|name, _| !list_module_chain(&package.name).any(|started_name| started_name == *name));
        let possible =
            list_reassigned_submodules(pending_files.clone(), package, |statement| !is_script_guard(statement));
        let certain = list_reassigned_submodules(pending_files.clone(), package, |statement| {
            !matches!(statement, Stmt::If(_) | Stmt::Try(_) | Stmt::For(_) | Stmt::While(_) | Stmt::Match(_))
        });
        let mut import_offsets = BTreeMap::new();
        for statement in &package.statements {
            let mut collector = ImportCollector { file: package, names: IndexSet::new() };
            collector.visit_stmt(statement);
            while let Some(name) = collector.names.pop() {
                if let Some(file) = pending_files.remove(&name) {
                    collector.names.extend(file.imported_names.iter().cloned());
                    import_offsets.insert(name, statement.start());
                }
            }
        }
        Self { possible, certain, import_offsets }
    }
}

/// Considers only the top-level statements for which `is_executed` is true. `pending_files` have not begun to run.
fn list_reassigned_submodules<'a>(
    mut pending_files: BTreeMap<&String, &'a SourceFile>,
    package: &'a SourceFile,
    is_executed: fn(&Stmt) -> bool,
) -> BTreeMap<&'a str, &'a Stmt> {
    let (mut imported_names, mut names) = (IndexSet::new(), BTreeMap::new());
    for statement in package.statements.iter().filter(|statement| is_executed(statement)) {
        let bindings = Bindings::of_statements([statement]);
        let mut pending_imports = vec![(package, bindings.imports)];
        while let Some((file, imports)) = pending_imports.pop() {
            let mut collector = ImportCollector { file, names: IndexSet::new() };
            imports.into_iter().for_each(|import| collector.visit_stmt(import));
            for file in collector.names.iter().filter_map(|name| pending_files.remove(name)) {
                let statements = file.statements.iter().filter(|statement| is_executed(statement));
                pending_imports.push((file, Bindings::of_statements(statements).imports));
            }
            imported_names.extend(collector.names);
        }
        let is_imported = |name: &&str| imported_names.contains(&format!("{}.{name}", package.name));
        for name in bindings.binding_counts.into_keys().filter(is_imported) {
            names.entry(name).or_insert(statement);
        }
    }
    names
}

/// Returns the modules that `source` imports, directly or indirectly. `read_file` returns the text at a relative path,
/// or `None` if there is no such file.
pub fn collect_modules(source: &str, mut read_file: impl FnMut(&str) -> Option<String>) -> Modules {
    let mut modules = Modules::new();
    let mut record_file =
        |path: &str| read_file(path).inspect(|text| drop(modules.insert(path.to_owned(), text.clone())));
    run_on_large_stack(|| drop(parse_files(source, &mut record_file)));
    modules
}

/// Reads a source file. The error names `path`.
pub fn read_source(path: &Path) -> io::Result<String> {
    let (name, mut bytes) = (path.display(), Vec::new());
    let length = File::open(path).and_then(|file| file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes));
    let length = length.map_err(|error| io::Error::new(error.kind(), format!("cannot read {name}: {error}")))?;
    if length as u64 > FILE_BYTES_MAX {
        return Err(io::Error::new(
            io::ErrorKind::FileTooLarge,
            format!("{name} is larger than {FILE_BYTES_MAX} bytes"),
        ));
    }
    String::from_utf8(bytes)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, format!("{name} is not UTF-8: {error}")))
}

/// Reads the modules that `source`, the text of the file `program_path`, imports from the directory of that file.
pub fn read_modules(program_path: &Path, source: &str) -> io::Result<Modules> {
    // CPython follows a symbolic link to find the directory. A pipe has no canonical path.
    let program_path = program_path.canonicalize().unwrap_or_else(|_| program_path.to_owned());
    let mut failure = None;
    let modules = collect_modules(source, |relative_path| {
        let path =
            Some(program_path.with_file_name(relative_path)).filter(|path| path.is_file() && *path != program_path)?;
        read_source(&path).map_err(|error| failure = Some(error)).ok()
    });
    failure.map_or(Ok(modules), Err)
}
