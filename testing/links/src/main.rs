//! Checks that every relative link in the repository's Markdown leads to a file, and to a heading if it names one,
//! and that every document which code or a script names is there. Links to other sites are not followed.

use std::collections::HashSet;
use std::fs::read_to_string;
use std::path::Path;
use std::process::ExitCode;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex_lite::Regex;
use walkdir::{DirEntry, WalkDir};

fn main() -> ExitCode {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    std::env::set_current_dir(root).expect("the repository is where this was built");
    let mention = Regex::new(r"\b(docs|journal)/[a-z0-9/-]+\.md\b").expect("a valid pattern");
    let mut outcome = ExitCode::SUCCESS;
    for entry in WalkDir::new(".").min_depth(1).sort_by_file_name().into_iter().filter_entry(is_source) {
        let file = entry.expect("the repository can be listed").into_path();
        // Folders and binary files have no links.
        let Ok(text) = read_to_string(&file) else { continue };
        let mut broken = if is_markdown(&file) { links(&text) } else { Vec::new() };
        broken.retain(|(_, link)| !resolves(&file, link));
        let missing = mention.find_iter(&text).filter(|path| !Path::new(path.as_str()).exists());
        broken.extend(missing.map(|path| (path.start(), path.as_str().to_owned())));
        for (offset, link) in broken {
            let line = text[..offset].matches('\n').count() + 1;
            eprintln!("{}:{line}: {link} leads nowhere", file.display());
            outcome = ExitCode::FAILURE;
        }
    }
    outcome
}

fn is_source(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    !name.starts_with('.') && !["target", "node_modules", "dist"].contains(&&*name)
}

fn is_markdown(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == "md")
}

fn parse(markdown: &str) -> Parser<'_> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES)
}

/// The relative links and images, each with its offset.
fn links(markdown: &str) -> Vec<(usize, String)> {
    let all = parse(markdown).into_offset_iter().filter_map(|(event, span)| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some((span.start, dest_url.into_string()))
        }
        _ => None,
    });
    all.filter(|(_, link)| !link.contains(':')).collect()
}

fn resolves(from: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { from.to_owned() } else { from.with_file_name(path) };
    if anchor.is_empty() || !is_markdown(&target) {
        return target.exists();
    }
    read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor))
}

/// The anchors that GitHub gives to the headings.
fn anchors(markdown: &str) -> HashSet<String> {
    let mut anchors = HashSet::new();
    let mut heading = String::new();
    for event in parse(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = heading.to_lowercase().replace(' ', "-");
                anchor.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                anchors.insert(anchor);
            }
            _ => {}
        }
    }
    anchors
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_found_in_tables_but_not_in_code_or_to_other_sites() {
        let found =
            links("`[a](code)` [b](https://example.com) ![c](c.svg)\n\n| x |\n|---|\n| [d](d.md#e) |");
        assert_eq!(found.iter().map(|(_, link)| link).collect::<Vec<_>>(), ["c.svg", "d.md#e"]);
    }

    #[test]
    fn an_anchor_is_its_heading_without_punctuation() {
        let found = anchors("Text\n\n## 3. A module's `ctx.call`\n\n```sh\n# a comment\n```");
        assert_eq!(found, HashSet::from(["3-a-modules-ctxcall".to_owned()]));
    }

    #[test]
    fn a_link_needs_both_its_file_and_its_heading() {
        let readme = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../README.md");
        for link in ["#hence", "docs", "CHANGELOG.md#changelog"] {
            assert!(resolves(&readme, link), "{link}");
        }
        for link in ["#absent", "ABSENT.md", "CHANGELOG.md#hence"] {
            assert!(!resolves(&readme, link), "{link}");
        }
    }
}
