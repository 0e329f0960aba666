//! The Markdown files name only files and headings that exist.
#![expect(clippy::unwrap_used, reason = "all of this is a test")]

use std::{
    fs,
    path::{Path, PathBuf},
};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::{DirEntry, WalkDir};

/// What builds and runs leave in the tree, besides hidden folders.
const NOT_OURS: [&str; 4] = ["target", "node_modules", "out", "dist"];

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    for document in documents() {
        for event in events(&document) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains("://")
                && !leads_somewhere(&document, &dest_url)
            {
                broken.push(format!("{}: {dest_url}", document.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// The journal is left out, since it also tells of code that was removed.
#[test]
fn every_rust_file_that_is_named_exists() {
    // `node/run.rs` is short for `crates/node/src/run.rs`.
    let short = |file: &PathBuf| file.iter().filter(|part| *part != "src").collect();
    let files: Vec<PathBuf> = files().flat_map(|file| [short(&file), file]).collect();
    let mut missing = Vec::new();
    for document in documents().filter(|path| !path.starts_with(root().join("journal"))) {
        for event in events(&document) {
            if let Event::Code(name) = event
                && name.ends_with(".rs")
                && !files.iter().any(|file| file.ends_with(&*name))
            {
                missing.push(format!("{}: {name}", document.display()));
            }
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_journal_lists_every_entry() {
    let journal = root().join("journal");
    let (indexes, entries): (Vec<_>, Vec<_>) = documents()
        .filter(|path| path.starts_with(&journal))
        .partition(|path| path.ends_with("README.md"));
    let mut listed = Vec::new();
    for index in &indexes {
        for event in events(index) {
            if let Event::Start(Tag::Link { dest_url, .. }) = event {
                listed.push(index.with_file_name(&*dest_url));
            }
        }
    }
    let missing: Vec<_> = entries.iter().filter(|entry| !listed.contains(entry)).collect();
    assert!(missing.is_empty(), "run `cargo xtask journal` to list {missing:#?}");
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&target).iter().any(|it| it == anchor))
}

/// The headings as links name them: in lower case, with no punctuation, and dashes for spaces.
fn anchors(document: &Path) -> Vec<String> {
    let (mut headings, mut text) = (Vec::new(), String::new());
    for event in events(document) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text.push_str(&part),
            Event::End(TagEnd::Heading(_)) => headings.push(text.to_lowercase().replace(' ', "-")),
            _ => {}
        }
    }
    let is_kept = |letter: char| letter.is_alphanumeric() || "-_".contains(letter);
    headings.iter().map(|heading| heading.matches(is_kept).collect()).collect()
}

fn events(document: &Path) -> Vec<Event<'static>> {
    let text = fs::read_to_string(document).unwrap();
    Parser::new_ext(&text, Options::ENABLE_TABLES).map(Event::into_static).collect()
}

fn documents() -> impl Iterator<Item = PathBuf> {
    files().filter(|file| file.extension().is_some_and(|extension| extension == "md"))
}

fn files() -> impl Iterator<Item = PathBuf> {
    let is_ours = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        !name.starts_with('.') && !NOT_OURS.contains(&&*name)
    };
    let entries = WalkDir::new(root()).min_depth(1).into_iter().filter_entry(is_ours);
    entries.map(|entry| entry.unwrap().into_path())
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}
