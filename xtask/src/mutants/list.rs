//! The bugs to plant, as `mutants/*.toml` describes them.

use std::{
    collections::BTreeMap,
    fmt, fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use walkdir::WalkDir;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    /// The name of its table.
    #[serde(skip)]
    pub name: String,
    /// What the node does wrong.
    pub bug: String,
    /// The checker's name for the promise that it breaks.
    pub promise: String,
    pub caught_by: Check,
    edit: Vec<Edit>,
}

/// `cargo xtask test` runs every check of either kind, and so shows that it passes without the bug.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub enum Check {
    /// The checker must find the bug's promise broken in the short form of this fault scenario.
    Scenario { scenario: String },
    /// This test must fail. Its `target` is `lib`, `bins`, or the name of an integration test.
    Test { package: String, target: String, test: String },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    old: String,
    new: String,
}

impl Mutant {
    /// The text of each file that the bug changes, with the bug in it.
    pub fn changed_files(&self) -> Result<BTreeMap<&Path, String>> {
        let mut changed = BTreeMap::new();
        for Edit { file, old, new } in &self.edit {
            let about = || format!("`{}` no longer applies to {}", self.name, file.display());
            let text = changed.remove(&**file).map_or_else(|| fs::read_to_string(file), Ok);
            let text = text.with_context(about)?;
            let found = text.matches(old).count();
            ensure!(found == 1, "{}: `{old}` is there {found} times", about());
            changed.insert(&**file, text.replace(old, new));
        }
        Ok(changed)
    }
}

impl Check {
    /// Whether the tree has such a scenario, or in that package a function or a macro's case with the test's name.
    pub fn exists(&self) -> bool {
        match self {
            Self::Scenario { scenario } => {
                Path::new("scenarios/faults").join(scenario).with_extension("toml").exists()
            }
            Self::Test { package, test, .. } => {
                let folder = Path::new("crates").join(package.trim_start_matches("kestrel-"));
                let name = test.rsplit(':').next().unwrap_or(test);
                let (function, case) = (format!("fn {name}("), format!(" {name}: |"));
                let files = WalkDir::new(folder).into_iter().flatten();
                let mut texts = files.filter_map(|file| fs::read_to_string(file.path()).ok());
                texts.any(|text| text.contains(&function) || text.contains(&case))
            }
        }
    }
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scenario { scenario } => write!(formatter, "the scenario `{scenario}`"),
            Self::Test { test, .. } => write!(formatter, "the test `{test}`"),
        }
    }
}

/// Those of one file stay together, since they mostly need the same crates compiled.
pub fn read() -> Result<Vec<Mutant>> {
    let mut paths: Vec<_> = fs::read_dir("mutants")?.flatten().map(|entry| entry.path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
    paths.sort();
    let mut mutants = Vec::new();
    for path in paths {
        let tables: BTreeMap<String, Mutant> = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        mutants.extend(tables.into_iter().map(|(name, mutant)| Mutant { name, ..mutant }));
    }
    Ok(mutants)
}

/// The names in the first column of the tables of safety and progress.
pub fn promises() -> Result<Vec<String>> {
    let page = fs::read_to_string("docs/promises.md")?;
    let tables =
        page.split("\n## ").filter(|it| it.starts_with("Safety") || it.starts_with("Progress"));
    let name = |row: &str| Some(row.strip_prefix("| `")?.split_once("` |")?.0.to_owned());
    Ok(tables.flat_map(str::lines).filter_map(name).collect())
}
