//! Converts the next files of a list while the rows of the current one are consumed. A file's first megabytes are converted
//! on one thread, so small files have no parallelism of their own.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use super::csv_columns::{Currency, DeclaredColumn};
use super::other_files::{LocalFiles, OtherFiles};
use super::source_list::Member;
use super::{ColumnType, NameDecimals, PieceContext, Source, SourceList};
use crate::Result;
use crate::conversion::Conversion;

/// Limits of the files that are converted ahead. Each holds several times its first 8 MiB in memory.
const FILE_COUNT_MAX: usize = 8;
const FILE_BYTES_MAX: u64 = 16 << 20;

/// What the conversion of a source finds, and the other sources of its list must agree with.
#[derive(Default)]
pub(super) struct FileColumns {
    /// One for each declared type. Begins with those of the earlier sources.
    pub(super) currencies: OnceLock<Vec<Currency>>,
    /// The title and the type of each CSV column.
    pub(super) types: OnceLock<Vec<(String, ColumnType)>>,
    /// The titles of the other CSV columns, whose sampled cells are empty.
    pub(super) empty_titles: OnceLock<Vec<String>>,
    pub(super) declared_columns: OnceLock<Arc<[DeclaredColumn]>>,
    /// See [`RowLayout::deferred_refusal`](super::rows::RowLayout).
    pub(super) deferred_refusal: Option<Arc<AtomicBool>>,
    /// Whether the rows are those of a table, and the decimals of their names.
    pub(super) name_conversion: OnceLock<(bool, NameDecimals)>,
    /// About the types.
    pub(super) warnings: OnceLock<Vec<String>>,
    /// For a piece of a CSV file, the line number and the length of the incomplete row at its end.
    pub(super) csv_end: OnceLock<(u64, u64)>,
}

impl FileColumns {
    fn count_known_currencies(&self) -> usize {
        self.currencies.get().into_iter().flatten().filter(|currency| currency.is_known()).count()
    }

    fn copy_currencies(&self) -> Self {
        let copies = self.currencies.get().map(|found| Vec::from_iter(found.iter().map(Currency::copy_state)));
        Self { currencies: copies.map_or_else(OnceLock::new, OnceLock::from), ..Self::default() }
    }
}

struct StartedSource<T> {
    name: String,
    columns: Arc<FileColumns>,
    /// The number of currencies with which `columns` began.
    currency_count: usize,
    conversion: Conversion<T>,
}

/// A regular file, which can be read again.
struct StartedFile<T> {
    path: PathBuf,
    length: u64,
    source: Result<StartedSource<T>>,
}

/// Yields the conversions of a list in its order, with the results and errors that they would have one after another.
pub struct ReadAhead<T, Start> {
    start_conversion: Start,
    started_files: VecDeque<StartedFile<T>>,
    /// These follow `started_files`.
    members: VecDeque<Member>,
    /// Those of the source that was yielded last.
    columns: Arc<FileColumns>,
    regular_files: Arc<LocalFiles>,
    findings: PieceContext,
    logged_differences: BTreeSet<String>,
}

impl SourceList {
    /// `start_conversion` calls [`Source::start_conversion`]. It gets a stream only after the earlier sources are consumed.
    pub fn read_ahead<T, Start: FnMut(Source) -> Conversion<T>>(self, start_conversion: Start) -> ReadAhead<T, Start> {
        let mut findings = PieceContext::default();
        findings.add_warnings(&self.warnings);
        let paths = self.members.iter().filter_map(|member| match member {
            Member::RegularFile { path, .. } => Some(path.clone()),
            Member::Open(_) => None,
        });
        ReadAhead {
            regular_files: Arc::new(LocalFiles::new(paths.collect())),
            start_conversion,
            started_files: VecDeque::new(),
            members: self.members,
            columns: Arc::default(),
            findings,
            logged_differences: BTreeSet::new(),
        }
    }
}

impl<T, Start: FnMut(Source) -> Conversion<T>> ReadAhead<T, Start> {
    /// Returns the name and the conversion of the next source. All rows of the previous one must have been read.
    pub async fn next(&mut self) -> Result<Option<(String, T)>> {
        self.findings.record_declared_columns(&self.columns);
        let currency_count = self.columns.count_known_currencies();
        let lacks_currency =
            |file: &StartedFile<T>| file.source.as_ref().is_ok_and(|source| source.currency_count < currency_count);
        // This happens at most once for each declared column.
        if self.started_files.iter().any(lacks_currency) {
            for StartedFile { path, length, .. } in self.started_files.drain(..).rev() {
                self.members.push_front(Member::RegularFile { path, length });
            }
        }
        let source = match self.started_files.pop_front() {
            Some(file) => file.source?,
            None => match self.members.pop_front() {
                Some(Member::Open(source)) => self.start_source(*source),
                Some(Member::RegularFile { path, .. }) => self.start_file(&path)?,
                None => {
                    self.findings.iter_absent_columns().for_each(|warning| tracing::warn!("{warning}"));
                    return Ok(None);
                }
            },
        };
        let output = source.conversion.await?;
        self.columns = source.columns;
        self.compare_types(&source.name);
        self.start_next_files();
        Ok(Some((source.name, output)))
    }

    /// Returns the warnings that the sources so far have logged, as the import of a URL reports them.
    pub fn list_warnings(&self) -> Vec<String> {
        self.findings.list_warnings()
    }

    fn start_next_files(&mut self) {
        while self.started_files.len() < FILE_COUNT_MAX
            && self.started_files.iter().map(|file| file.length).sum::<u64>() < FILE_BYTES_MAX
            && let Some(Member::RegularFile { path, length }) =
                self.members.pop_front_if(|member| matches!(member, Member::RegularFile { .. }))
        {
            let source = self.start_file(&path);
            self.started_files.push_back(StartedFile { path, length, source });
        }
    }

    /// Spark writes a file without a header for a part without rows.
    fn start_file(&mut self, path: &Path) -> Result<StartedSource<T>> {
        Ok(self.start_source(Source {
            may_be_blank: true,
            other_files: OtherFiles::Local(self.regular_files.clone()),
            ..Source::open(path)?
        }))
    }

    fn start_source(&mut self, source: Source) -> StartedSource<T> {
        let (name, columns) = (source.name.clone(), Arc::new(self.columns.copy_currencies()));
        let currency_count = columns.count_known_currencies();
        let conversion = (self.start_conversion)(Source { columns: columns.clone(), ..source });
        StartedSource { name, columns, currency_count, conversion }
    }

    /// Warns once for each column to which files give different types.
    fn compare_types(&mut self, file_name: &str) {
        self.findings.record_columns(&self.columns, file_name);
        for warning in self.findings.iter_type_differences() {
            if self.logged_differences.insert(warning.clone()) {
                tracing::warn!("{warning}");
            }
        }
    }
}
