//! Reads a scenario: the file it `extends`, then its own keys, then the command line's.
//! Tables are merged key by key. Anything else, a timeline too, is replaced whole.
//! TOML has no null, so the value `"none"` takes a key away again.

use std::{fs, path::Path, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

use super::{Action, Outages, Scenario, Step};

const MAX_ANCESTORS: usize = 8;

/// `table.key=value`, or `timeline.STEP.key=value` with a step's name.
#[derive(Clone, Debug)]
pub struct Override {
    path: String,
    value: Value,
}

impl Override {
    pub fn new(path: &str, value: impl Into<Value>) -> Self {
        Self { path: path.to_owned(), value: value.into() }
    }

    fn apply(&self, mut place: &mut Value) -> Result<()> {
        for key in self.path.split('.') {
            place = match place {
                Value::Table(table) => table.entry(key).or_insert_with(|| Table::new().into()),
                Value::Array(steps) => steps
                    .iter_mut()
                    .find(|step| step.get("name").and_then(Value::as_str) == Some(key))
                    .with_context(|| format!("no step is named `{key}`"))?,
                _ => bail!("`{}` leads through something that is not a table", self.path),
            };
        }
        *place = self.value.clone();
        Ok(())
    }
}

impl FromStr for Override {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, value) = text.split_once('=').context("expected KEY=VALUE")?;
        Ok(Self::new(path, value.parse::<Value>().unwrap_or_else(|_| value.into())))
    }
}

/// Reads the scenario, with the seconds of every wait multiplied by `time_scale`.
pub fn read(path: &Path, overrides: &[Override], time_scale: f64) -> Result<Scenario> {
    let mut value = Value::Table(read_table(path, MAX_ANCESTORS)?);
    for change in overrides {
        change.apply(&mut value)?;
    }
    drop_nones(&mut value);
    let mut scenario: Scenario =
        value.try_into().with_context(|| format!("in {}", path.display()))?;
    scenario.check()?;
    scenario.timeline = scenario.timeline.into_iter().flat_map(Step::spelt_out).collect();
    for (index, step) in scenario.timeline.iter_mut().enumerate() {
        ensure!(step.who.is_some() || !step.action.needs_nodes(), "step {index} needs `who`");
        let scaled = |seconds| seconds * time_scale;
        match &mut step.action {
            Action::Wait(wait) => wait.seconds = wait.seconds.map(scaled),
            Action::Outages(Outages { after_s, away_s, .. }) => {
                (*after_s, *away_s) = (after_s.map(scaled), away_s.map(scaled));
            }
            _ => {}
        }
    }
    Ok(scenario)
}

fn read_table(path: &Path, ancestors_left: usize) -> Result<Table> {
    let context = || format!("cannot read {}", path.display());
    let mut table: Table = fs::read_to_string(path).with_context(context)?.parse()?;
    let Some(parent) = table.remove("extends") else { return Ok(table) };
    ensure!(ancestors_left > 0, "{} extends itself", path.display());
    let parent = path.with_file_name(parent.as_str().context("`extends` must be a path")?);
    let mut base = read_table(&parent, ancestors_left - 1)?;
    merge(&mut base, table);
    Ok(base)
}

fn merge(base: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (base.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(change)) => merge(inner, change),
            (_, change) => drop(base.insert(key, change)),
        }
    }
}

fn drop_nones(value: &mut Value) {
    if let Value::Table(table) = value {
        table.retain(|_, value| value.as_str() != Some("none"));
        table.iter_mut().for_each(|(_, value)| drop_nones(value));
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    fn folder() -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
    }

    fn join_with(change: &str) -> Result<Scenario> {
        read(&folder().join("join.toml"), &[change.parse()?], 1.0)
    }

    #[test]
    fn every_scenario_in_the_repository_reads() {
        let mut paths = vec![folder()];
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            } else if path.extension().is_some_and(|extension| extension == "toml") {
                let scenario = read(&path, &[], 1.0);
                assert!(scenario.is_ok(), "{}: {scenario:?}", path.display());
            }
        }
    }

    #[test]
    fn overrides_reach_tables_and_named_steps() {
        assert_eq!(join_with("load.rate=7").unwrap().load.rate.mean(), 7.0);
        assert!(join_with("links=none").unwrap().links.is_none());
        let timeline = join_with("timeline.join.fill=false").unwrap().timeline;
        assert!(timeline.iter().any(|step| matches!(&step.action, Action::Start(l) if !l.fill)));
    }

    #[test]
    fn no_planned_power_cut_can_stand_in_for_a_recovery() {
        let timeline = read(&folder().join("power-loss.toml"), &[], 1.0).unwrap().timeline;
        let may_be_cut = |step: &Step| matches!(&step.action, Action::Wait(wait) if !wait.required);
        assert_eq!(timeline.iter().rposition(may_be_cut), Some(1), "only that for pruning");
    }

    #[test]
    fn a_misspelt_key_is_an_error() {
        assert!(join_with("limits.duty=5").is_err());
        assert!(join_with("timeline.join.filll=false").is_err());
        assert!(join_with("timeline=[{ do = 'kill', who = 0, gently = true }]").is_err());
    }
}
