//! The type of a CSV column that is empty in one file is that of the first file in which it has a cell. Otherwise its empty
//! cells would be `""` in that file, and `null` in the others.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;

use tracing::subscriber::{NoSubscriber, with_default};

use super::path_columns::parse_path_columns;
use super::rows::RowLayout;
use super::{ColumnType, FileFormat, FileOptions, Source, infer_format, run_on_parser_stack};

/// Each holds several times the first 8 MiB of its file in memory.
const SAMPLE_THREAD_COUNT: usize = 8;

#[derive(Default)]
pub(super) enum OtherFiles {
    #[default]
    None,
    /// The types that other machines have found.
    Types(BTreeMap<String, ColumnType>),
    Local(Arc<LocalFiles>),
}

/// Samples the files of a list in their order, and only as far as needed.
pub(super) struct LocalFiles {
    paths: Vec<PathBuf>,
    /// The number of sampled paths, and the first type of each of their columns.
    state: Mutex<(usize, BTreeMap<String, ColumnType>)>,
}

impl OtherFiles {
    /// Blocks. `options` and `layout` are those of any file of the list.
    pub(super) fn find_type(&self, title: &str, options: &FileOptions, layout: &RowLayout) -> Option<ColumnType> {
        match self {
            Self::None => None,
            Self::Types(types) => types.get(title).copied(),
            Self::Local(files) => files.find_type(title, options, layout),
        }
    }
}

impl LocalFiles {
    pub(super) fn new(paths: Vec<PathBuf>) -> Self {
        Self { paths, state: Mutex::default() }
    }

    fn find_type(&self, title: &str, options: &FileOptions, layout: &RowLayout) -> Option<ColumnType> {
        let (sampled_count, types) = &mut *self.state.lock().expect("`sample_types` catches its panics");
        while !types.contains_key(title) {
            let paths = self.paths[*sampled_count..].chunks(SAMPLE_THREAD_COUNT).next()?;
            thread::scope(|scope| {
                let threads =
                    Vec::from_iter(paths.iter().map(|path| scope.spawn(|| sample_types(path, options, layout))));
                for (column, column_type) in threads.into_iter().filter_map(|thread| thread.join().ok()?).flatten() {
                    types.entry(column).or_insert(column_type);
                }
            });
            *sampled_count += paths.len();
        }
        types.get(title).copied()
    }
}

/// The conversion of the file itself reports its errors and warnings.
fn sample_types(path: &Path, options: &FileOptions, layout: &RowLayout) -> Option<Vec<(String, ColumnType)>> {
    let name = path.display().to_string();
    if options.format.or(infer_format(&name).ok()?).is_some_and(|format| format != FileFormat::Csv) {
        return None;
    }
    // A stream is not decompressed beyond its sample.
    let source = Source::from_reader(&name, File::open(path).ok()?);
    let (columns, layout) = (source.columns.clone(), layout.copy_for_file(parse_path_columns(path)));
    let convert = || source.convert_content(options.clone(), layout).map(drop);
    run_on_parser_stack(|| with_default(NoSubscriber::default(), convert)).ok()?;
    columns.types.get().cloned()
}
