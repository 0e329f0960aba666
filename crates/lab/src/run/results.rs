//! The files that a run leaves in its `--out` folder, and judging them again.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::{
    judge::{Facts, Report, Table},
    record::{self, Entry},
};

pub const RECORD_FILE: &str = "record.jsonl.gz";

/// Judges the record in `folder` again. Returns whether the run passed.
pub fn judge_again(folder: &Path) -> Result<bool> {
    let mut lines = record::read(&folder.join(RECORD_FILE))?;
    let Entry::Run(run) = lines.next().context("the record is empty")??.entry else {
        bail!("the record does not begin with a run");
    };
    let mut facts = Facts::new(*run);
    for line in lines {
        facts.absorb(line.context("the record is damaged or cut short")?);
    }
    publish(&Report::of(&facts), folder)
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
