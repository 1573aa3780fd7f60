//! Hive paths: the directory `day=2027-01-10` gives each row below it the text field `day`.

use std::path::{Component, Path};

use percent_encoding::percent_decode_str;

use super::template::find_column;

/// How Hive, Spark and pyarrow write a null.
const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

#[derive(Clone)]
pub(super) struct PathColumn {
    pub(super) title: String,
    pub(super) document: Vec<u8>,
}

/// Returns the columns of the directories in the path of a file. Of equal titles, the innermost counts.
pub(super) fn parse_path_columns(path: &Path) -> Vec<PathColumn> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8().map_or_else(|_| text.to_owned(), Into::into);
    let (mut names, mut columns) = (Vec::new(), Vec::<PathColumn>::new());
    for component in path.parent().into_iter().flat_map(Path::components) {
        match component {
            Component::Normal(name) => names.push(name.to_string_lossy()),
            Component::ParentDir => drop(names.pop()),
            _ => {}
        }
    }
    for name in names {
        let Some((title, text)) = name.split_once('=').filter(|(title, _)| !title.is_empty()) else { continue };
        let (title, mut document) = (decode(title), Vec::new());
        match text {
            NULL_VALUE => meshvm_document::write_nil(&mut document),
            _ => meshvm_document::write_str(&decode(text), &mut document),
        }
        columns.retain(|column| column.title != title);
        columns.push(PathColumn { title, document });
    }
    columns
}

impl PathColumn {
    /// A column of the file takes precedence.
    pub(super) fn is_shadowed_by(&self, titles: &[impl AsRef<str>]) -> bool {
        find_column(titles, &self.title).is_some()
    }
}
