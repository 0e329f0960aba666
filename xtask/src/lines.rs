//! Counts each crate's lines of Rust without its tests, at any commit.
//!
//! Comments and blank lines count, so that neither is worth saving on. Left out are all files
//! outside `src`, every item under `#[cfg(test)]`, and the files of modules that are declared so.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};

/// Prints a table with a column for each commit.
pub fn print(commits: &[&str]) -> Result<()> {
    let commits = if commits.is_empty() { &["HEAD"] } else { commits };
    let counts = commits.iter().map(|commit| count(commit)).collect::<Result<Vec<_>>>()?;
    let row = |title: &str, is_counted: &dyn Fn(&str) -> bool| {
        let sums = counts.iter().map(|crates| {
            crates
                .iter()
                .filter(|(name, _)| is_counted(name))
                .map(|(_, lines)| lines)
                .sum::<usize>()
        });
        println!("{title:<14}{}", sums.map(|sum| format!("{sum:>10}")).collect::<String>());
    };
    println!("{:<14}{}", "", commits.iter().map(|it| format!("{it:>10.9}")).collect::<String>());
    for name in counts.iter().flat_map(BTreeMap::keys).collect::<BTreeSet<_>>() {
        row(name, &|other| other == name);
    }
    row("no lab or sim", &|name| !["lab", "sim"].contains(&name));
    Ok(())
}

fn count(commit: &str) -> Result<BTreeMap<String, usize>> {
    let (mut files, mut test_modules) = (Vec::new(), Vec::new());
    for path in git(&["ls-tree", "-r", "--name-only", commit, "crates"])?.lines() {
        if let ["crates", name, "src", ..] = path.split('/').collect::<Vec<_>>()[..]
            && let Some(module) = path.strip_suffix(".rs")
        {
            let source = git(&["show", &format!("{commit}:{path}")])?;
            let (lines, children) = without_tests(&source);
            let own_folder =
                ["/lib", "/main", "/mod"].iter().find_map(|it| module.strip_suffix(it));
            test_modules
                .extend(children.iter().map(|it| Path::new(own_folder.unwrap_or(module)).join(it)));
            files.push((name.to_owned(), PathBuf::from(module), lines));
        }
    }
    let mut crates = BTreeMap::new();
    for (name, module, lines) in files {
        if !test_modules.iter().any(|test_module| module.starts_with(test_module)) {
            *crates.entry(name).or_default() += lines;
        }
    }
    Ok(crates)
}

/// The lines outside `#[cfg(test)]`, and the modules that are declared under it and lie in other
/// files. It relies on rustfmt, which ends an item at the indentation at which it began.
fn without_tests(source: &str) -> (usize, Vec<&str>) {
    let (mut lines, mut count, mut modules) = (source.lines(), 0, Vec::new());
    while let Some(line) = lines.next() {
        let code = line.trim_start();
        if code != "#[cfg(test)]" && !code.starts_with("#[cfg(all(test") {
            count += 1;
            continue;
        }
        let indent = |line: &str| line.len() - line.trim_start().len();
        let last = lines.find(|it| indent(it) == indent(line) && it.ends_with([';', '}', ',']));
        modules.extend(last.and_then(|last| last.split_once("mod ")?.1.strip_suffix(';')));
    }
    (count, modules)
}

fn git(arguments: &[&str]) -> Result<String> {
    let output = Command::new("git").args(arguments).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn items_and_modules_for_tests_are_left_out() {
        let source = "use a;\n#[cfg(test)]\nmod sim;\nimpl A {\n    #[cfg(test)]\n    fn f() {\n        \
                      g();\n    }\n}\n#[cfg(test)]\nmod tests {\n    fn t() {}\n}\n";
        assert_eq!(super::without_tests(source), (3, vec!["sim"]));
    }
}
