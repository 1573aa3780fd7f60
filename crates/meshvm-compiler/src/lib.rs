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
    parse::run_on_large_stack(|| {
        let files = files::parse_files(source, &mut |path| modules.get(path).cloned());
        compile_files(&files, parameters).map_err(|mut refusals| {
            refusals.sort();
            CompileErrors::new(
                refusals.into_iter().map(|refusal| files[refusal.file].locate_refusal(refusal)).collect(),
            )
        })
    })
}

fn compile_files(files: &[files::SourceFile], parameters: &str) -> Result<Vec<u8>, Vec<source::Refusal>> {
    let syntax_errors = files
        .iter()
        .enumerate()
        .flat_map(|(index, file)| file.syntax_errors.iter().map(move |refusal| refusal.clone().in_file(index)));
    let syntax_errors: Vec<_> = syntax_errors.collect();
    if !syntax_errors.is_empty() {
        return Err(syntax_errors);
    }
    let generate_program = |hoists_imports, hoisted_files: &[usize], snapshot_gas_max| {
        let module = lower::lower_program(files, parameters, hoists_imports, hoisted_files)?;
        let has_hoisted_imports = module.has_hoisted_imports;
        let program = codegen::generate_program(module, snapshot_gas_max).map_err(|refusal| vec![refusal])?;
        Ok::<_, Vec<_>>((has_hoisted_imports && program.snapshot_bytes == 0, program))
    };
    // A hoisted module that prints, raises or exceeds a limit would cost the main file its snapshot too.
    let (has_hoisting_failed, mut program) = generate_program(true, &[], u64::MAX)?;
    if has_hoisting_failed {
        (_, program) = generate_program(false, &[], u64::MAX)?;
    }
    // A program may never import these files, so it does not pay for them.
    let late_files = import_graph::list_independent_late_files(files);
    if let Some(gas) = program.top_level_gas.filter(|_| !late_files.is_empty())
        && let Ok((_, hoisted)) = generate_program(!has_hoisting_failed, &late_files, gas)
        && hoisted.snapshot_bytes > program.snapshot_bytes
    {
        return Ok(hoisted.bytes);
    }
    Ok(program.bytes)
}
