//! Compiles meshvm's Python subset to register bytecode.
//!
//! `parse` builds a syntax tree of bounded depth. `lower` refuses what is outside the subset, resolves names, folds
//! constants, turns comprehensions into loops and links the library; its output is the tree of `ir`. `codegen`
//! allocates registers and emits instructions.

mod bindings;
mod codegen;
mod error;
mod expansion_limits;
mod files;
mod fold;
mod import_graph;
mod ir;
mod lower;
mod parse;
mod source;
mod survey;

pub use error::{CompileError, CompileErrors};
pub use files::{Modules, collect_modules, read_modules, read_source};
pub use parse::{NESTING_DEPTH_MAX, SOURCE_BYTES_MAX};

/// Like [`compile_with_modules`] for a program of one file, with only the first error.
pub fn compile(source: &str) -> Result<Vec<u8>, CompileError> {
    compile_with_modules(source, &Modules::new()).map_err(|errors| errors.get_first().clone())
}

/// Compiles the main file `source`, and those of `modules` that it imports, to the bytes that
/// `meshvm_vm::Module::load` accepts. The output is deterministic.
///
/// # Errors
/// The syntax errors if there are any, and otherwise every construct that is invalid, outside the subset or over a limit.
pub fn compile_with_modules(source: &str, modules: &Modules) -> Result<Vec<u8>, CompileErrors> {
    compile_with_parameters(source, modules, "null")
}

/// Like [`compile_with_modules`], and makes `get_parameters()` return the value of the JSON text `parameters`.
pub fn compile_with_parameters(source: &str, modules: &Modules, parameters: &str) -> Result<Vec<u8>, CompileErrors> {
    compile_entry(source, modules, parameters, Entry::Main)
}

/// The function of the main file that a module calls after the top level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// `main(input)`.
    Main,
    /// `combine(left, right)`. The input is the list of both.
    Combine,
}

/// Like [`compile_with_parameters`], for a module that calls `entry`.
pub fn compile_entry(
    source: &str,
    modules: &Modules,
    parameters: &str,
    entry: Entry,
) -> Result<Vec<u8>, CompileErrors> {
    parse::run_on_large_stack(|| {
        let files = files::parse_files(source, &mut |path| modules.get(path).cloned());
        compile_files(&files, parameters, entry).map_err(|mut refusals| {
            refusals.sort();
            CompileErrors::new(
                refusals.into_iter().map(|refusal| files[refusal.file].locate_refusal(refusal)).collect(),
            )
        })
    })
}

fn compile_files(files: &[files::SourceFile], parameters: &str, entry: Entry) -> Result<Vec<u8>, Vec<source::Refusal>> {
    let syntax_errors = files
        .iter()
        .enumerate()
        .flat_map(|(index, file)| file.syntax_errors.iter().map(move |refusal| refusal.clone().in_file(index)));
    let syntax_errors: Vec<_> = syntax_errors.collect();
    if !syntax_errors.is_empty() {
        return Err(syntax_errors);
    }
    let generate_bytes = |hoists_imports| {
        let module = lower::lower_program(files, parameters, entry, hoists_imports)?;
        let (bytes, has_snapshot) = codegen::generate_program(&module).map_err(|refusal| vec![refusal])?;
        Ok::<_, Vec<_>>((bytes, module.has_hoisted_imports && !has_snapshot))
    };
    // A hoisted module that prints, raises or exceeds a limit would cost the main file its snapshot too.
    let (bytes, has_hoisting_failed) = generate_bytes(true)?;
    Ok(if has_hoisting_failed { generate_bytes(false)?.0 } else { bytes })
}
