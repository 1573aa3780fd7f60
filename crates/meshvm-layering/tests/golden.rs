//! Requires that the types of messages and stored data, and the VM's behavior, change only together with their version.
//!
//! `golden/` describes the source, and `golden/released/` the last release. Each line is `KEY: VALUE`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::TokenStream;
use quote::ToTokens;
use syn::parse::{ParseStream, Parser};
use syn::{Attribute, Fields, Item};
use walkdir::WalkDir;

const ENCODING_CRATES: [&str; 10] =
    ["client", "core", "formats", "node", "operations", "protocol", "sorted-files", "storage", "transport", "vm"];

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

fn format_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    attributes.iter().filter(|attribute| attribute.path().is_ident(name)).map(format_tokens).collect()
}

fn format_fields(fields: &Fields) -> String {
    let fields = fields.iter().map(|field| {
        let name = field.ident.as_ref().map_or(String::new(), |name| format!("{name} "));
        format!("{}{name}{}", format_attributes(&field.attrs, "serde"), format_tokens(&field.ty))
    });
    format!("({})", Vec::from_iter(fields).join(", "))
}

/// A type that is only serialized is a report, except in the core. The key spaces have a `repr`.
fn has_encoding(crate_name: &str, attributes: &[Attribute]) -> bool {
    let derives = format_attributes(attributes, "derive");
    let traits = ["Serialize", "Deserialize"].map(|name| derives.contains(name));
    let is_numbered = format_attributes(attributes, "repr").contains("u8");
    traits == [true, true] || (crate_name == "core" && (traits.contains(&true) || is_numbered))
}

/// Returns one line for a struct, and one for each variant of an enum.
fn describe_item(crate_name: &str, item: &Item) -> Vec<String> {
    match item {
        Item::Struct(item) if has_encoding(crate_name, &item.attrs) => {
            let (attributes, fields) = (format_attributes(&item.attrs, "serde"), format_fields(&item.fields));
            vec![format!("{crate_name}::{}: {attributes}{fields}", item.ident)]
        }
        Item::Enum(item) if has_encoding(crate_name, &item.attrs) => {
            let lines = item.variants.iter().enumerate().map(|(index, variant)| {
                let attributes = format_attributes(&item.attrs, "serde") + &format_attributes(&variant.attrs, "serde");
                let number = variant.discriminant.as_ref().map_or(String::new(), |(_, value)| format_tokens(value));
                let (name, fields) = (&variant.ident, format_fields(&variant.fields));
                format!("{crate_name}::{}[{index:03}]: {attributes}{name}{fields}{number}", item.ident)
            });
            lines.collect()
        }
        _ => Vec::new(),
    }
}

/// Parses only the top-level items with one of these attributes, because `syn` refuses some valid function bodies.
fn parse_types(source: &str) -> Vec<Item> {
    let parse_first_item = |input: ParseStream<'_>| Ok((input.parse::<Item>()?, input.parse::<TokenStream>()?).0);
    let starts = ["\n#[derive(", "\n#[repr("].into_iter().flat_map(|attribute| source.match_indices(attribute));
    starts.map(|(start, _)| parse_first_item.parse_str(&source[start..]).unwrap()).collect()
}

fn read_cluster_version() -> String {
    let source = fs::read_to_string(get_repository_path("crates/meshvm-protocol/src/versions.rs")).unwrap();
    let versions = syn::parse_file(&source).unwrap().items.into_iter().find_map(|item| match item {
        Item::Const(item) if item.ident == "SUPPORTED_VERSIONS" => Some(format_tokens(&item.expr)),
        _ => None,
    });
    versions.unwrap().rsplit('(').next().unwrap().split(',').next().unwrap().to_owned()
}

#[test]
fn encodings_match_the_golden_file() {
    let mut lines = BTreeSet::new();
    for name in ENCODING_CRATES {
        let entries = WalkDir::new(get_repository_path(&format!("crates/meshvm-{name}/src"))).into_iter();
        for path in
            entries.map(|entry| entry.unwrap().into_path()).filter(|path| path.extension() == Some("rs".as_ref()))
        {
            let items = parse_types(&fs::read_to_string(path).unwrap());
            lines.extend(items.iter().flat_map(|item| describe_item(name, item)));
        }
    }
    let text = format!("version: {}\n{}\n", read_cluster_version(), Vec::from_iter(lines).join("\n"));
    println!("After a difference, follow \"Changing a format\" in CONTRIBUTING.md.");
    expect_test::expect_file![get_repository_path("golden/encodings.txt")].assert_eq(&text);
}

/// A field that is not serialized may come and go.
fn omit_skipped_fields(text: &str) -> String {
    let omit_in_line = |line: &str| {
        let fields = line.strip_suffix(')').unwrap_or(line).split(", ");
        Vec::from_iter(fields.filter(|field| !field.starts_with("#[serde(skip)]"))).join(", ") + "\n"
    };
    text.lines().map(omit_in_line).collect()
}

/// A released version changes no encoding, and a later one only adds types and variants.
fn list_illegal_encodings<'a>(released: &'a str, current: &'a str) -> Vec<&'a str> {
    let has_same_version = released.lines().next() == current.lines().next();
    let [released, current] = [released, current].map(|text| BTreeSet::from_iter(text.lines().skip(1)));
    released.difference(&current).chain(current.difference(&released).filter(|_| has_same_version)).copied().collect()
}

/// A released version changes the result of no case, although cases come and go.
fn list_illegal_results<'a>(released: &'a str, current: &'a str) -> Vec<&'a str> {
    let [released, current] =
        [released, current].map(|text| BTreeMap::from_iter(text.lines().filter_map(|line| line.split_once(": "))));
    let is_changed = |key: &&str| current.get(key).is_some_and(|value| *value != released[key]);
    if is_changed(&"version") { Vec::new() } else { released.keys().copied().filter(is_changed).collect() }
}

#[test]
fn released_versions_are_unchanged() {
    let read_file =
        |directory, name| fs::read_to_string(get_repository_path(&format!("{directory}/{name}.txt"))).unwrap();
    let [encodings, results] =
        ["encodings", "vm"].map(|name| ["golden/released", "golden"].map(|directory| read_file(directory, name)));
    let encodings = encodings.map(|text| omit_skipped_fields(&text));
    let lines = list_illegal_encodings(&encodings[0], &encodings[1]);
    assert!(lines.is_empty(), "add a cluster version, and only append variants and types: {lines:#?}");
    let keys = list_illegal_results(&results[0], &results[1]);
    assert!(keys.is_empty(), "raise VM_VERSION, because these results have changed: {keys:#?}");
}

#[test]
fn change_is_legal_only_in_a_later_version() {
    let released = "version: 4\nA: 1\nB: 2";
    for (current, expected_encodings, expected_results) in [
        (released, &[][..], &[][..]),
        ("version: 4\nA: 1\nB: 2\nC: 3", &["C: 3"], &[]),
        ("version: 4\nA: 1\nB: 9", &["B: 2", "B: 9"], &["B"]),
        ("version: 5\nA: 1\nB: 2\nC: 3", &[], &[]),
        ("version: 5\nA: 1\nB: 9", &["B: 2"], &[]),
    ] {
        assert_eq!(list_illegal_encodings(released, current), expected_encodings, "{current}");
        assert_eq!(list_illegal_results(released, current), expected_results, "{current}");
    }
}

#[test]
fn only_skipped_fields_are_omitted() {
    let expected = omit_skipped_fields("A: (a u8, b u8)");
    assert_eq!(omit_skipped_fields("A: (a u8, #[serde(skip)]c u8, b u8, #[serde(skip)]d u8)"), expected);
    assert_ne!(omit_skipped_fields("A: (a u8, b u8, #[serde(default)]c u8)"), expected);
}
