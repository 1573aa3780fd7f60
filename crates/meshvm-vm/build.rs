//! Hashes what decides a program's results and gas: the code of this crate and of `meshvm-document`, and the versions
//! of the dependencies that `Cargo.toml` pins.
//!
//! `Cargo.lock` cannot supply those versions, because `cargo install` ignores it without `--locked`.

use std::error::Error;
use std::hash::Hasher;
use std::{env, fs};

use toml_edit::{Document, Item};
use twox_hash::XxHash3_64;
use walkdir::WalkDir;

fn main() -> Result<(), Box<dyn Error>> {
    let mut hasher = XxHash3_64::new();
    for directory in ["src", &env::var("DEP_MESHVM_DOCUMENT_SOURCE_DIRECTORY")?] {
        hash_source(directory, &mut hasher)?;
    }

    println!("cargo::rerun-if-changed=Cargo.toml");
    let manifest = Document::parse(fs::read_to_string("Cargo.toml")?)?;
    let mut dependencies = Vec::from_iter(manifest["dependencies"].as_table().ok_or("no dependency table")?);
    // `cargo package` sorts the manifest.
    dependencies.sort_by_key(|(name, _)| *name);
    let mut unpinned_names = Vec::new();
    for (name, dependency) in dependencies {
        match get_pinned_version(dependency) {
            Some(version) => hasher.write(format!("{name} {version}\n").as_bytes()),
            None => unpinned_names.push(name),
        }
    }
    println!("cargo::rustc-env=MESHVM_UNPINNED_DEPENDENCIES={}", unpinned_names.join(" "));
    fs::write(env::var("OUT_DIR")? + "/source_hash.rs", format!("{:#x}_u64", hasher.finish()))?;
    Ok(())
}

fn get_pinned_version(dependency: &Item) -> Option<&str> {
    dependency.get("version").unwrap_or(dependency).as_str()?.strip_prefix('=')
}

/// Skips hidden files, and in Rust files the line endings, empty lines and comment lines.
fn hash_source(directory: &str, hasher: &mut XxHash3_64) -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={directory}");
    let entries = WalkDir::new(directory).follow_links(true).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|entry| !entry.file_name().as_encoded_bytes().starts_with(b".")) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == "rs") {
            let is_code = |line: &&str| !line.is_empty() && !line.trim_start().starts_with("//");
            for line in fs::read_to_string(path)?.lines().filter(is_code) {
                hasher.write(line.as_bytes());
                hasher.write(b"\n");
            }
        } else if path.is_file() {
            hasher.write(&fs::read(path)?);
        }
    }
    Ok(())
}
