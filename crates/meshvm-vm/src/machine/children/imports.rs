//! The files that functions import, in VM version 2.
//!
//! Such a top level may depend on what functions have done before it, so a child runs it only when it imports the file
//! itself. The exceptions are in [`Interpreter::select_imports`]. In both cases the child compares the resulting globals with
//! those that its parent got.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::entry::get_name;
use super::top_levels::{Effect, describe_file, has_called_entry};
use crate::fault::{Fault, Result, new_corruption_error, unsupported};
use crate::machine::{Flow, GLOBALS_START, Interpreter};
use crate::module::Module;
use crate::value::Value;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Imports {
    /// Those of the ancestors and then the program's own, in the order in which they have begun.
    files: Vec<ImportedFile>,
    /// The top levels that are running, from the outermost on.
    running: Vec<RunningImport>,
    /// The top levels that have ended within the outermost running one.
    nested: Vec<usize>,
    /// The digest of each global of another file that the outermost running top level can access, from before it.
    initial_digests: Vec<(usize, u64)>,
    /// Set in a child whose function is not known to call `map_parallel`, to save the gas of the digests.
    is_leaf: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ImportedFile {
    top_level: usize,
    /// Of the file's own globals, at the end of its top level. `None` if a leaf has imported it.
    digest: Option<u64>,
    /// The globals of other files that the import has changed, with their digest. Only an outermost import has them.
    changes: Option<(Vec<usize>, u64)>,
    has_hopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RunningImport {
    /// The length of the call stack, which tells the top level from a circular import of the same file.
    frame_count: usize,
    hop_count: u32,
    /// Whether an ancestor has run this top level.
    is_repetition: bool,
}

impl ImportedFile {
    fn may_have_changed_other_file(&self) -> bool {
        self.changes.is_some() || self.digest.is_none()
    }
}

impl Imports {
    pub(super) fn is_repeating(&self) -> bool {
        self.running.last().is_some_and(|import| import.is_repetition)
    }

    fn find_file(&self, top_level: usize) -> Option<usize> {
        self.files.iter().position(|file| file.top_level == top_level)
    }
}

/// Whether `top_level` is that of the file `path`, or of one of its packages.
fn is_file_or_package(module: &Module, top_level: usize, path: &str) -> bool {
    let file = describe_file(module, top_level);
    file == path
        || file.strip_suffix("__init__.py").is_some_and(|prefix| prefix.ends_with('/') && path.starts_with(prefix))
}

#[cold]
fn new_repetition_error(module: &Module, top_level: usize, problem: &str) -> Box<Fault> {
    unsupported!(
        "the top level of {} {problem} in this child of map_parallel(), unlike when a function of the parent imported it; \
         import that file at the top level of the main file, and pass in each item what functions set or read",
        describe_file(module, top_level)
    )
}

impl Interpreter {
    /// Executes the assignment of `value` to the flag `global` of the current top level: true when that begins, and false
    /// when it raises.
    #[cold]
    pub(in crate::machine) fn store_import_flag(
        &mut self,
        module: &Module,
        global: usize,
        value: Value,
    ) -> Result<Flow> {
        if value != Value::TRUE {
            self.end_import(module, true)?;
        } else if has_called_entry(module, &self.frames) {
            self.begin_import(module)?;
        }
        self.stack[GLOBALS_START + global] = value;
        self.get_frame_mut().address += 1;
        Ok(Flow::Continue)
    }

    fn begin_import(&mut self, module: &Module) -> Result<()> {
        let (top_level, imports) = (self.get_frame().function, &self.top_levels.imports);
        let is_repetition = imports.find_file(top_level).is_some();
        if imports.running.is_empty() && !is_repetition && !imports.is_leaf {
            self.top_levels.imports.initial_digests = self.hash_accessible_globals(module, top_level)?;
        }
        let (imports, frame_count) = (&mut self.top_levels.imports, self.frames.len());
        imports.running.push(RunningImport { frame_count, hop_count: self.stop.hop_count, is_repetition });
        imports.files.extend((!is_repetition).then(|| ImportedFile { top_level, ..ImportedFile::default() }));
        Ok(())
    }

    /// Precedes the end of the current frame, which is the top level of an imported file.
    #[cold]
    pub(in crate::machine) fn end_import(&mut self, module: &Module, has_raised: bool) -> Result<()> {
        let (top_level, imports) = (self.get_frame().function, &mut self.top_levels.imports);
        let Some(import) = imports.running.pop_if(|import| import.frame_count == self.frames.len()) else {
            return Ok(());
        };
        let index = imports.find_file(top_level).ok_or_else(new_corruption_error)?;
        let (is_outermost, is_leaf) = (imports.running.is_empty(), imports.is_leaf);
        let (mut file, has_hopped) = (imports.files[index].clone(), import.hop_count != self.stop.hop_count);
        if import.is_repetition {
            if let Some(problem) = self.compare_import(module, &file, has_raised, has_hopped)? {
                return Err(new_repetition_error(module, top_level, problem));
            }
        } else if !is_leaf {
            (file.digest, file.has_hopped) = (Some(self.hash_own_globals(module, top_level)?), has_hopped);
            file.changes = if is_outermost { self.find_changes(module)? } else { None };
        }
        let imports = &mut self.top_levels.imports;
        if has_raised {
            if is_outermost && file.may_have_changed_other_file() {
                self.top_levels.unrepeatable.get_or_insert((top_level, Effect::Exception));
            }
            imports.files.remove(index);
        } else {
            imports.files[index] = file;
            imports.nested.push(top_level);
        }
        if is_outermost {
            (imports.nested, imports.initial_digests) = Default::default();
        }
        Ok(())
    }

    /// Returns how the top level that is ending differs from the run of an ancestor, which has recorded `file`.
    fn compare_import(
        &mut self,
        module: &Module,
        file: &ImportedFile,
        has_raised: bool,
        has_hopped: bool,
    ) -> Result<Option<&'static str>> {
        Ok(if has_raised {
            Some("has raised an exception")
        } else if has_hopped && !self.top_levels.is_replaying() {
            Some("has hopped during the function")
        } else if file.digest.is_some() && file.digest != Some(self.hash_own_globals(module, file.top_level)?) {
            Some("has computed other globals")
        } else if let Some((globals, digest)) = &file.changes
            && self.hash_globals(module, globals)? != *digest
        {
            Some("has left other values in the globals of another file")
        } else {
            None
        })
    }

    /// Returns the globals of other files that the outermost import has changed, and their digest.
    fn find_changes(&mut self, module: &Module) -> Result<Option<(Vec<usize>, u64)>> {
        let Imports { files, nested, initial_digests, .. } = self.top_levels.imports.clone();
        let mut globals = Vec::new();
        for (global, digest) in initial_digests {
            if self.hash_globals(module, &[global])? != digest {
                globals.push(global);
            }
        }
        for file in files.iter().filter(|file| nested.contains(&file.top_level)) {
            if Some(self.hash_own_globals(module, file.top_level)?) != file.digest {
                globals.extend(module.files.list_own_globals(file.top_level));
            }
        }
        let digest = self.hash_globals(module, &globals)?;
        Ok((!globals.is_empty()).then_some((globals, digest)))
    }

    /// Returns the initial value for a child whose function has the index `definition`, and the top levels that it replays
    /// before that function, in reverse order:
    ///
    /// - Those of the function's file and of its packages.
    /// - Those that have changed another file, because a loop would see that change.
    /// - Those that the child's code imports and that could not run later: they hop, or use a global before such a change.
    pub(super) fn select_imports(&self, module: &Module, definition: usize) -> Result<(Imports, Vec<usize>)> {
        let files = &self.top_levels.imports.files;
        if module.top_level_count == 1 {
            return Ok(Default::default());
        }
        let path = get_name(module, definition).file.unwrap_or_default();
        let is_required = |file: &ImportedFile| {
            file.may_have_changed_other_file() || is_file_or_package(module, file.top_level, path)
        };
        let required = files.iter().filter(|file| is_required(file)).map(|file| file.top_level);
        let referenced = self.find_referenced_functions(module, required.chain([definition]).collect(), true)?;
        let (mut replayed, mut later_changes) = (Vec::new(), FxHashSet::default());
        for file in files.iter().rev() {
            let uses_later_change = || -> Result<bool> {
                let functions = self.find_referenced_functions(module, vec![file.top_level], false)?;
                let mut globals = functions.iter().flat_map(|function| module.functions[*function].iter_globals());
                Ok(globals.any(|global| later_changes.contains(&global)))
            };
            if is_required(file) || (referenced.contains(&file.top_level) && (file.has_hopped || uses_later_change()?))
            {
                replayed.push(file.top_level);
            }
            later_changes.extend(file.changes.iter().flat_map(|(globals, _)| globals.iter().copied()));
        }
        let is_leaf = !referenced.iter().any(|function| module.files.fork_caller == Some(*function));
        let imports = Imports { files: files.clone(), is_leaf, ..Imports::default() };
        Ok((imports, replayed))
    }
}
