//! Writes the index of each folder of the journal, from its entries' titles and first sentences.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use pulldown_cmark::{Event, Parser, TagEnd};
use walkdir::WalkDir;

/// Its own `README.md` is written by hand, as the journal's is.
const BUGS: &str = "journal/bugs";

/// The parts of an index, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Section {
    Entries,
    Replaced,
}

/// Rewrites the `README.md` of each subject, among the decisions and among the bugs.
pub fn write_indexes() -> Result<()> {
    let subjects = |folder| WalkDir::new(folder).min_depth(1).max_depth(1);
    for folder in subjects("journal").into_iter().chain(subjects(BUGS)) {
        let folder = folder?;
        if folder.file_type().is_dir() && folder.path() != BUGS {
            fs::write(folder.path().join("README.md"), index(folder.path())?)?;
        }
    }
    Ok(())
}

fn index(folder: &Path) -> Result<String> {
    let mut lines = Vec::new();
    for file in WalkDir::new(folder).min_depth(1).max_depth(1).sort_by_file_name() {
        let file = file?;
        let name = file.file_name().to_string_lossy();
        if name.ends_with(".md") && name != "README.md" {
            let line = line(&name, &fs::read_to_string(file.path())?);
            lines.push(line.with_context(|| format!("{name} needs a title and a paragraph"))?);
        }
    }
    lines.sort_by_key(|(section, _)| *section);
    let mut index = format!(
        "# {}\n\n`cargo xtask journal` writes this part of [the journal](../README.md)'s index.\n",
        folder.display()
    );
    for section in lines.chunk_by(|a, b| a.0 == b.0) {
        index.push_str(&format!("\n## {:?}\n\n", section[0].0));
        index.extend(section.iter().map(|(_, line)| line.as_str()));
    }
    Ok(index)
}

/// An entry's line in the index, and where it belongs.
fn line(name: &str, entry: &str) -> Option<(Section, String)> {
    let (title, body) = entry.strip_prefix("# ")?.split_once('\n')?;
    let section = if body.trim_start().starts_with("> **Replaced.**") {
        Section::Replaced
    } else {
        Section::Entries
    };
    let prose: Vec<_> = body.lines().filter(|line| !line.starts_with(['>', '#'])).collect();
    let opening = first_paragraph(&prose.join("\n"));
    let opening = opening.trim_start_matches("Decision. ");
    let sentence = opening.split_inclusive(". ").next()?.trim_end();
    Some((section, format!("- [{title}]({name}). {sentence}\n")))
}

/// The first paragraph or list item, on one line and without links or emphasis.
fn first_paragraph(markdown: &str) -> String {
    let mut text = String::new();
    for event in Parser::new(markdown) {
        match event {
            Event::Text(part) => text.push_str(&part),
            Event::Code(part) => text.push_str(&format!("`{part}`")),
            Event::SoftBreak => text.push(' '),
            Event::End(TagEnd::Paragraph | TagEnd::Item) => break,
            _ => {}
        }
    }
    text
}
