//! Tells URLs from paths, and refuses them where only a path is allowed. The file system would take `s3://bucket/x` for a relative path.

use std::any::TypeId;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::Command;
use clap::builder::{OsStringValueParser, PathBufValueParser, TypedValueParser, ValueParser, ValueParserFactory};
use meshvm_protocol::StorageUrl;

use crate::ClientError;

/// An argument whose files pass through the client, or are read or written by the nodes.
#[derive(Clone, Debug)]
pub enum PathOrUrl {
    Path(PathBuf),
    Url(StorageUrl),
}

impl PathOrUrl {
    pub fn as_path(&self) -> Option<&Path> {
        if let Self::Path(path) = self { Some(path) } else { None }
    }

    /// For a command that takes either one URL or any number of paths, and has no single URL.
    pub(crate) fn collect_paths(arguments: &[Self]) -> Result<Vec<PathBuf>, ClientError> {
        let paths: Option<_> = arguments.iter().map(|argument| argument.as_path().map(PathBuf::from)).collect();
        let message = "a URL cannot be combined with other paths or URLs; pass the URL of a directory, or use one command for each";
        paths.ok_or_else(|| ClientError::InvalidArgument(message.to_owned()))
    }

    pub fn as_url(&self) -> Option<&StorageUrl> {
        if let Self::Url(url) = self { Some(url) } else { None }
    }
}

impl ValueParserFactory for PathOrUrl {
    type Parser = ValueParser;

    fn value_parser() -> ValueParser {
        ValueParser::new(OsStringValueParser::new().try_map(|argument: OsString| match argument.to_str() {
            Some(text) if StorageUrl::has_scheme(text) => text.parse().map(Self::Url),
            Some("") => Err("the path is empty".to_owned()),
            _ => refuse_url(argument.into()).map(Self::Path).map_err(|_| {
                "a URL needs :// after its scheme, so Python must pass it as a str; write ./ before a local path of this form"
                    .to_owned()
            }),
        }))
    }
}

/// Adds the check to every `PathBuf` argument of `command` and of its subcommands.
pub fn add_url_checks(command: Command) -> Command {
    command.mut_subcommands(add_url_checks).mut_args(|argument| {
        if argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
            argument.value_parser(PathBufValueParser::new().try_map(refuse_url))
        } else {
            argument
        }
    })
}

fn refuse_url(path: PathBuf) -> Result<PathBuf, &'static str> {
    let is_scheme = |text: &str| {
        text.starts_with(|character: char| character.is_ascii_alphabetic())
            && text.chars().all(|character| character.is_ascii_alphanumeric() || "+-.".contains(character))
    };
    // Python's `pathlib` reduces `://` to `:/`.
    if path.to_string_lossy().split_once(":/").is_some_and(|(scheme, _)| is_scheme(scheme)) {
        return Err(
            "this is a URL, and only local paths are supported here; use a local or mounted path and copy the \
                    files with the tool of your storage, or write ./ before a local path of this form",
        );
    }
    Ok(path)
}

#[test]
fn only_paths_that_start_with_a_scheme_are_refused() {
    for url in ["s3://bucket/x", "S3:/bucket/x", "gs://b", "file:///tmp/x", "git+ssh://host/x"] {
        assert!(refuse_url(url.into()).is_err(), "{url}");
    }
    for path in ["./s3://bucket/x", "/mnt/s3:/x", "backup-12:30/x", "2027-01-08T12:/x", "a:b", "-"] {
        assert!(refuse_url(path.into()).is_ok(), "{path}");
    }
}
