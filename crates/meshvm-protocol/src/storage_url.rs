//! The URLs of object storage, and the locations below which nodes may use them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// S3's limit for the name of an object.
const URL_BYTES_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    S3,
    Gcs,
    Azure,
    File,
}

const SCHEME_NAMES: [(Scheme, &str); 4] =
    [(Scheme::S3, "s3"), (Scheme::Gcs, "gs"), (Scheme::Azure, "az"), (Scheme::File, "file")];

/// Names an object or a directory. No segment is empty, `.` or `..`, also after deserialization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StorageUrl {
    scheme: Scheme,
    bucket: String,
    segments: Vec<String>,
}

/// Splits `text` at `://`, if a valid scheme precedes that.
fn split_scheme(text: &str) -> Option<(&str, &str)> {
    text.split_once("://").filter(|(scheme, _)| {
        scheme.starts_with(|character: char| character.is_ascii_alphabetic())
            && scheme.chars().all(|character| character.is_ascii_alphanumeric() || "+-.".contains(character))
    })
}

impl StorageUrl {
    /// Whether `text` is meant as a URL, valid or not, and not as a local path.
    pub fn has_scheme(text: &str) -> bool {
        split_scheme(text).is_some()
    }

    pub fn get_scheme(&self) -> Scheme {
        self.scheme
    }

    /// Empty for `Scheme::File`.
    pub fn get_bucket(&self) -> &str {
        &self.bucket
    }

    /// The name within the bucket or the file system, without a slash at either end.
    pub fn get_path(&self) -> String {
        self.segments.join("/")
    }

    /// Whether `other` is this URL or is below it.
    pub fn contains(&self, other: &Self) -> bool {
        (self.scheme, &self.bucket) == (other.scheme, &other.bucket) && other.segments.starts_with(&self.segments)
    }

    /// Appends the relative `name`, which is taken literally.
    pub fn join(&self, name: &str) -> Result<Self, String> {
        let mut url = self.clone();
        for segment in name.split('/').filter(|segment| !segment.is_empty()) {
            if matches!(segment, "." | "..") || segment.contains(char::is_control) {
                return Err(format!("the path {name:?} has the segment {segment:?}, which is not allowed in a URL"));
            }
            url.segments.push(segment.to_owned());
        }
        Ok(url)
    }
}

impl FromStr for StorageUrl {
    type Err = String;

    /// Percent signs are escapes in a `file://` URL, and literal in the others, as for the tools of those services.
    fn from_str(text: &str) -> Result<Self, String> {
        if text.len() > URL_BYTES_MAX {
            return Err(format!("the URL has {} bytes, but the limit is {URL_BYTES_MAX}", text.len()));
        }
        let describe_scheme = || format!("{text:?} does not start with s3://, gs://, az:// or file://");
        let (name, rest) = split_scheme(text).ok_or_else(describe_scheme)?;
        let known = SCHEME_NAMES.iter().find(|(_, known_name)| name.eq_ignore_ascii_case(known_name));
        let (scheme, (bucket, path)) =
            (known.ok_or_else(describe_scheme)?.0, rest.split_once('/').unwrap_or((rest, "")));
        if scheme == Scheme::File {
            if !matches!(bucket, "" | "localhost") {
                return Err(format!("{text:?} has no absolute path; write file:///mnt/data with three slashes"));
            }
            let path = percent_decode_str(path).decode_utf8().map_err(|_| format!("{text:?} is not UTF-8"))?;
            return Self { scheme, bucket: String::new(), segments: Vec::new() }.join(&path);
        }
        if !bucket.starts_with(|character: char| character.is_ascii_alphanumeric())
            || !bucket.chars().all(|character| character.is_ascii_alphanumeric() || "-._".contains(character))
        {
            // The text may include a password.
            return Err("the bucket of the URL must consist of letters, digits, `-`, `.` and `_`; credentials and \
                        endpoints come from the environment of the nodes"
                .to_owned());
        }
        // `a//b` and `a/b` are different keys, and `object_store` cannot name the first.
        if path.starts_with('/') || path.contains("//") {
            return Err(format!("{text:?} has an empty segment (//), which is not allowed in the URL of a bucket"));
        }
        Self { scheme, bucket: bucket.to_owned(), segments: Vec::new() }.join(path)
    }
}

impl fmt::Display for StorageUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (_, name) = SCHEME_NAMES.iter().find(|(scheme, _)| *scheme == self.scheme).expect("each scheme has a name");
        let path = if self.scheme == Scheme::File { self.get_path().replace('%', "%25") } else { self.get_path() };
        write!(formatter, "{name}://{}/{path}", self.bucket)
    }
}

impl TryFrom<String> for StorageUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<StorageUrl> for String {
    fn from(url: StorageUrl) -> Self {
        url.to_string()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocationTable {
    /// Counts the changes.
    pub version: u64,
    pub urls: BTreeMap<String, StorageUrl>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_url(text: &str) -> StorageUrl {
        text.parse().unwrap()
    }

    #[test]
    fn urls_are_normalized_and_survive_their_text_form() {
        for (text, expected) in [
            ("S3://bucket", "s3://bucket/"),
            ("gs://bucket/a/b/", "gs://bucket/a/b"),
            ("file:///mnt//a/b//", "file:///mnt/a/b"),
            ("az://container/day=12%3A30/%2e%2e", "az://container/day=12%3A30/%2e%2e"),
            ("file://localhost/mnt/my%20data/100%25", "file:///mnt/my data/100%25"),
        ] {
            assert_eq!(parse_url(text).to_string(), expected);
            assert_eq!(parse_url(expected), parse_url(text));
        }
    }

    #[test]
    fn urls_that_could_leave_a_prefix_are_refused_also_by_deserialization() {
        let long_url = format!("s3://bucket/{}", "a".repeat(URL_BYTES_MAX));
        for text in [
            "s3://bucket/a/../b",
            "s3://bucket/a/./b",
            "s3://../a",
            "s3:///a",
            "s3://key:secret@bucket/a",
            "file:///mnt/a/%2e%2E/b",
            "file:///mnt/a/..%2fb",
            "file:///mnt/a%00",
            "file://mnt/a",
            "https://host/a",
            "/mnt/a",
            &long_url,
        ] {
            assert!(text.parse::<StorageUrl>().is_err(), "{text}");
            assert!(postcard::from_bytes::<StorageUrl>(&postcard::to_stdvec(text).unwrap()).is_err(), "{text}");
        }
    }

    #[test]
    fn key_with_an_empty_segment_is_refused() {
        for text in ["s3://bucket/a//b", "gs://bucket//a", "az://container/a//", "s3://bucket//"] {
            assert!(text.parse::<StorageUrl>().unwrap_err().contains("empty segment"), "{text}");
        }
    }

    #[test]
    fn url_contains_only_whole_segments_of_its_own_bucket() {
        let location = parse_url("s3://bucket/data");
        assert!(["s3://bucket/data/", "s3://bucket/data/a"].iter().all(|url| location.contains(&parse_url(url))));
        for url in ["s3://bucket/data2", "s3://bucket", "s3://bucket2/data", "gs://bucket/data"] {
            assert!(!location.contains(&parse_url(url)), "{url}");
        }
    }
}
