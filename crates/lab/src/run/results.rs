//! The files that a run leaves in its `--out` folder, and judging them again.

use std::{fmt::Display, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::{
    judge::{Breakdown, Facts, Machine, Report, Table, Trace},
    record::{self, Entry, Line},
    sample,
};

pub const RECORD_FILE: &str = "record.jsonl.gz";

/// Judges the record in `folder` again. Returns whether the run passed.
pub fn judge_again(folder: &Path) -> Result<bool> {
    publish(&Report::of(&read_facts(folder, |_, _| ())?), folder)
}

/// Writes and prints where the time of the run in `folder` went.
pub fn tabulate(folder: &Path) -> Result<()> {
    let mut traces = Vec::new();
    let facts = read_facts(folder, |facts, line| {
        traces.resize_with(facts.nodes.len(), Trace::default);
        Trace::absorb(&mut traces, line);
    })?;
    let machine = |name: &dyn Display| {
        let samples = sample::read(&folder.join(sample::FOLDER).join(format!("{name}.jsonl")));
        Machine::new(samples, facts.run.unix_s)
    };
    let machines = Vec::from_iter((0..facts.nodes.len()).map(|node| machine(&node)));
    ensure!(
        machines.iter().any(|machine| !machine.processor.is_empty()),
        "the run has no samples: run it with --sample, or `kestrel-lab sample` on each machine"
    );
    let (report, lab) = (Report::of(&facts), machine(&"lab"));
    let breakdown = Breakdown::of(&facts, &report, &traces, &machines, &lab);
    let breakdown = breakdown.context("no blank node joined in this run")?;
    let tables = breakdown.to_string();
    fs::write(folder.join("table.md"), &tables)?;
    fs::write(folder.join("machines.csv"), breakdown.csv())?;
    print!("{tables}");
    Ok(())
}

fn read_facts(folder: &Path, mut see: impl FnMut(&Facts, &Line)) -> Result<Facts> {
    let mut lines = record::read(&folder.join(RECORD_FILE))?;
    let Entry::Run(run) = lines.next().context("the record is empty")??.entry else {
        bail!("the record does not begin with a run");
    };
    let mut facts = Facts::new(*run);
    for line in lines {
        let line = line.context("the record is damaged or cut short")?;
        see(&facts, &line);
        facts.absorb(line);
    }
    Ok(facts)
}

/// Writes the report and prints its summary. Returns whether the run passed.
pub fn publish(report: &Report, folder: &Path) -> Result<bool> {
    let (mut figures, mut series) =
        (serde_json::to_value(report)?, serde_json::to_value(&report.series)?);
    round(&mut figures);
    round(&mut series);
    // No file and no line of a modelled run may pass for a measurement.
    let (prefix, label) =
        if report.modelled.is_some() { ("modelled-", "modelled: ") } else { ("", "") };
    let write = |name: &str, text: &str| fs::write(folder.join(format!("{prefix}{name}")), text);
    let labelled =
        |text: String| String::from_iter(text.lines().map(|it| format!("{label}{it}\n")));
    write("report.json", &format!("{figures:#}\n"))?;
    write("series.json", &format!("{series}\n"))?;
    if let Some(modelled) = &report.modelled {
        let table = Table { views: modelled.views.iter().collect(), has_rows: true };
        write("views.txt", &labelled(table.to_string()))?;
    }
    let summary = labelled(report.to_string());
    write("summary.txt", &summary)?;
    print!("{summary}");
    Ok(report.passed)
}

/// Cuts every fraction to four decimals.
fn round(value: &mut Value) {
    match value {
        Value::Number(number) if number.is_f64() => {
            *value = number.as_f64().map(|fraction| (fraction * 1e4).round() / 1e4).into();
        }
        Value::Array(items) => items.iter_mut().for_each(round),
        Value::Object(fields) => fields.values_mut().for_each(round),
        _ => {}
    }
}
