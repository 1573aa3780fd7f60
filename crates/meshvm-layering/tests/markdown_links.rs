//! Tests that every relative link of the manual and the journal names an existing file and heading.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

const CHECKED_PATHS: [&str; 5] = ["README.md", "CONTRIBUTING.md", "CHANGELOG.md", "docs", "journal"];

/// Returns the anchors that GitHub derives from the headings of `markdown`.
fn collect_anchors(markdown: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut slug = heading.to_lowercase().replace(' ', "-");
                slug.retain(|character| character.is_alphanumeric() || "-_".contains(character));
                let (mut anchor, mut repeat_count) = (slug.clone(), 0);
                while !anchors.insert(anchor) {
                    repeat_count += 1;
                    anchor = format!("{slug}-{repeat_count}");
                }
            }
            _ => {}
        }
    }
    anchors
}

/// Returns the relative destinations in `markdown`, the content of `file`, whose file or anchor does not exist.
fn find_broken_links(file: &Path, markdown: &str) -> Vec<String> {
    let is_broken = |destination: &String| {
        let (path, anchor) = destination.split_once('#').unwrap_or((destination, ""));
        let target = if path.is_empty() { file.to_owned() } else { file.parent().unwrap().join(path) };
        let has_anchor = || fs::read_to_string(&target).is_ok_and(|text| collect_anchors(&text).contains(anchor));
        !if anchor.is_empty() { target.exists() } else { has_anchor() }
    };
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
        .filter_map(|event| match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.into_string()),
            _ => None,
        })
        .filter(|destination| !destination.contains("://"))
        .filter(is_broken)
        .collect()
}

fn get_repository_directory() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

#[test]
fn relative_links_resolve() {
    let mut broken_links = Vec::new();
    for entry in CHECKED_PATHS.iter().flat_map(|path| WalkDir::new(get_repository_directory().join(path))) {
        let file = entry.unwrap().into_path();
        if file.extension().is_some_and(|extension| extension == "md") {
            let destinations = find_broken_links(&file, &fs::read_to_string(&file).unwrap());
            broken_links.extend(destinations.iter().map(|destination| format!("{}: {destination}", file.display())));
        }
    }
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
fn missing_files_and_anchors_are_reported() {
    let markdown = "[a](LICENSE) [b](#meshvm) [c](#missing) ![d](missing.png) [e](CONTRIBUTING.md#missing) `[f](code)`";
    let broken_links = find_broken_links(&get_repository_directory().join("README.md"), markdown);
    assert_eq!(broken_links, ["#missing", "missing.png", "CONTRIBUTING.md#missing"]);
}

#[test]
fn anchors_omit_punctuation_and_number_repeated_headings() {
    let anchors = collect_anchors("# Run `job undo`, again\n\nText\n\n## Limits\n## Limits\n```\n# comment\n```\n");
    assert_eq!(Vec::from_iter(anchors), ["limits", "limits-1", "run-job-undo-again"]);
}
