//! The arguments of `import`.

use std::path::PathBuf;

use clap::Args;
use meshvm_formats::{FileOptions, ImportArguments};
use meshvm_protocol::StorageUrl;

use super::paths::PathOrUrl;
use crate::{OperationArguments, Result};

#[derive(Args)]
pub struct ImportCommandArguments {
    /// Files or directories, read in name order; - is standard input; or one URL, which the nodes read
    #[arg(required = true, value_name = "PATH|URL")]
    paths: Vec<PathOrUrl>,
    #[command(flatten)]
    operation: OperationArguments,
    #[command(flatten)]
    import: ImportArguments,
}

pub enum ImportInput {
    Paths(Vec<PathBuf>),
    Url(StorageUrl, OperationArguments),
}

impl ImportCommandArguments {
    pub fn has_url(&self) -> bool {
        self.paths.iter().any(|path| path.as_url().is_some())
    }

    pub fn into_parts(self) -> Result<(ImportInput, FileOptions)> {
        let options = self.import.into_options();
        if let [PathOrUrl::Url(url)] = &self.paths[..] {
            return Ok((ImportInput::Url(url.clone(), self.operation), options));
        }
        let paths = PathOrUrl::collect_paths(&self.paths)?;
        self.operation.refuse_without_url()?;
        Ok((ImportInput::Paths(paths), options))
    }
}
