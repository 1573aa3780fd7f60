//! Hashes the content of globals, independently of its offsets and its representation, and finds what code refers to.

use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::machine::{GLOBALS_START, Interpreter};
use crate::module::Module;
use crate::value::{Kind, Value};

const VALUE_GAS: usize = 2;
const OBJECT_GAS: usize = 8;

/// Returns the digest of all that `roots` reach, and adds the indexes of the functions among that to `functions`.
fn hash_values(heap: &mut Heap, roots: Vec<Value>, functions: &mut Vec<usize>) -> Result<u64> {
    let (mut pending, mut digest) = (roots, 0);
    let mut object_numbers = FxHashMap::default();
    let mut add_bytes = |bytes: &[u8]| digest = XxHash3_64::oneshot_with_seed(digest, bytes);
    while let Some(value) = pending.pop() {
        heap.charge(VALUE_GAS)?;
        let kind = value.kind();
        if !value.is_reference() {
            functions.extend((kind == Kind::Function).then(|| value.to_payload() as usize));
            add_bytes(bytemuck::bytes_of(&value));
            continue;
        }
        add_bytes(&[kind as u8]);
        if !value.is_block() {
            heap.charge_bytes(value.to_span().length)?;
            add_bytes(heap.get_bytes(value)?);
            continue;
        }
        if !matches!(kind, Kind::Int | Kind::Float) {
            heap.charge(OBJECT_GAS)?;
            let next_number = object_numbers.len();
            let number = *object_numbers.entry(value).or_insert(next_number);
            add_bytes(&number.to_le_bytes());
            if number != next_number {
                continue;
            }
        }
        let start = pending.len();
        match kind {
            Kind::List => {
                let items = heap.get_item_block(value)?;
                pending.extend(heap.read(items)?);
            }
            Kind::Dict | Kind::Set | Kind::FrozenSet | Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
                pending.extend(heap.collect_entries(value)?.into_iter().flat_map(<[Value; 2]>::from));
            }
            // The second field is the identity hash.
            Kind::Class | Kind::Instance => {
                let fields = heap.read(value.to_block())?;
                pending.extend(fields.iter().take(1).chain(fields.iter().skip(2)));
            }
            _ => pending.extend(heap.read(value.to_block())?),
        }
        if matches!(kind, Kind::Closure | Kind::Generator) {
            functions.extend(pending.get(start).map(|index| index.to_usize()));
        }
        add_bytes(&(pending.len() - start).to_le_bytes());
    }
    Ok(digest)
}

impl Interpreter {
    pub(super) fn hash_globals(&mut self, module: &Module, globals: &[usize]) -> Result<u64> {
        let values = &self.stack[GLOBALS_START..][..module.global_names.len()];
        let roots: Option<_> = globals.iter().map(|global| values.get(*global).copied()).collect();
        hash_values(&mut self.heap, roots.ok_or_else(new_corruption_error)?, &mut Vec::new())
    }

    /// An object that the file has imported counts by its name, because its content belongs to the other file.
    pub(super) fn hash_own_globals(&mut self, module: &Module, top_level: usize) -> Result<u64> {
        self.heap.charge_bytes(module.global_names.len())?;
        let (function, values) = (&module.functions[top_level], &self.stack[GLOBALS_START..]);
        self.heap.charge(function.code.instructions.len())?;
        let is_object =
            |value: Value| value.is_block() && !matches!(value.kind(), Kind::Int | Kind::Float | Kind::Tuple);
        let sources = function.iter_globals().filter(|global| module.files.owners[*global] != Some(top_level));
        let names: FxHashMap<_, _> =
            sources.map(|global| (values[global], global)).filter(|(value, _)| is_object(*value)).collect();
        let get_root =
            |global: usize| names.get(&values[global]).map_or(values[global], |source| Value::from_usize(*source));
        let roots = module.files.list_own_globals(top_level).into_iter().map(get_root).collect();
        hash_values(&mut self.heap, roots, &mut Vec::new())
    }

    /// Returns the digest of each global that `top_level` can access, also through the functions in those globals. It omits
    /// the globals of the files that have not been imported.
    pub(super) fn hash_accessible_globals(&mut self, module: &Module, top_level: usize) -> Result<Vec<(usize, u64)>> {
        let is_imported = |top_level: usize| {
            module.files.flags[top_level].is_none_or(|flag| self.stack[GLOBALS_START + flag] == Value::TRUE)
        };
        let mut visited_functions: FxHashSet<_> =
            (0..module.top_level_count).filter(|file| is_imported(*file)).collect();
        let mut is_skipped: Vec<_> =
            module.files.owners.iter().map(|owner| owner.is_some_and(|owner| !is_imported(owner))).collect();
        module.files.flags.iter().flatten().for_each(|flag| is_skipped[*flag] = true);
        let (mut pending, mut digests) = (vec![top_level], Vec::new());
        while let Some(index) = pending.pop() {
            let Some(function) = module.functions.get(index).filter(|_| visited_functions.insert(index)) else {
                continue;
            };
            self.heap.charge(function.code.instructions.len())?;
            pending.extend(module.list_referenced_functions(function));
            for global in function.iter_globals().filter(|global| !std::mem::replace(&mut is_skipped[*global], true)) {
                let roots = vec![self.stack[GLOBALS_START + global]];
                digests.push((global, hash_values(&mut self.heap, roots, &mut pending)?));
            }
        }
        Ok(digests)
    }

    /// Returns the indexes in `pending`, and those of all functions that their code names, transitively. With
    /// `follows_imports`, that includes top levels.
    pub(super) fn find_referenced_functions(
        &self,
        module: &Module,
        mut pending: Vec<usize>,
        follows_imports: bool,
    ) -> Result<FxHashSet<usize>> {
        let mut indexes = FxHashSet::default();
        while let Some(index) = pending.pop() {
            if let Some(function) = module.functions.get(index).filter(|_| indexes.insert(index)) {
                self.heap.charge(function.code.instructions.len())?;
                let referenced = module.list_referenced_functions(function).into_iter();
                pending.extend(referenced.filter(|index| follows_imports || *index >= module.top_level_count));
            }
        }
        Ok(indexes)
    }
}
