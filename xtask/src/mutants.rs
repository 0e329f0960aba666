//! Plants bugs one at a time in a copy of the tree, and fails unless each is caught.
//!
//! The bugs are in `mutants/*.toml`, and `mutants/README.md` says how to write one. A bug that no
//! longer applies or compiles is an error, and so is a check that fails for another reason than the
//! one named.

mod list;
mod workshop;

use std::{collections::VecDeque, num::NonZeroUsize, thread};

use anyhow::{Context, Result, bail, ensure};

use self::{
    list::{Check, Mutant},
    workshop::Workshop,
};

const USAGE: &str = "usage: cargo xtask mutants [--apply-only | --share I/N | NAME...]

  NAME           only the bugs whose names contain it
  --share I/N    only every Nth bug, from the Ith on, to share the work among machines
  --apply-only   only see that each still fits the code and its check, and that each promise has one";

/// Scenarios mostly wait for blocks, so these many run while the next bug is compiled.
const SCENARIOS_AT_ONCE: usize = 3;

pub fn command(arguments: &[&str]) -> Result<()> {
    match arguments {
        ["--apply-only"] => apply_only(),
        ["--share", share] => {
            let (first, step) = share.split_once('/').context(USAGE)?;
            let step: NonZeroUsize = step.parse()?;
            plant(list::read()?.into_iter().skip(first.parse()?).step_by(step.get()).collect())
        }
        names if names.iter().any(|name| name.starts_with('-')) => bail!(USAGE),
        names => {
            let is_named =
                |it: &Mutant| names.is_empty() || names.iter().any(|name| it.name.contains(name));
            plant(list::read()?.into_iter().filter(is_named).collect())
        }
    }
}

/// Needs no compiler, so that every change can be held to it.
pub fn apply_only() -> Result<()> {
    let mutants = list::read()?;
    let unfit = mutants.iter().filter_map(|mutant| mutant.changed_files().err());
    let mut faults: Vec<_> = unfit.map(|error| format!("{error:#}")).collect();
    let unchecked = mutants.iter().filter(|it| !it.caught_by.exists());
    faults
        .extend(unchecked.map(|it| format!("`{}` names {}, which is gone", it.name, it.caught_by)));
    let is_bare = |promise: &String| mutants.iter().all(|mutant| mutant.promise != *promise);
    faults.extend(
        list::promises()?.into_iter().filter(is_bare).map(|it| format!("no bug breaks `{it}`")),
    );
    ensure!(faults.is_empty(), "see mutants/README.md:\n{}", faults.join("\n"));
    Ok(())
}

fn plant(mutants: Vec<Mutant>) -> Result<()> {
    ensure!(!mutants.is_empty(), "there is no such bug");
    let workshop = &Workshop::new()?;
    let caught = thread::scope(|scope| {
        let (mut caught, mut running) = (0, VecDeque::new());
        let join =
            |run: thread::ScopedJoinHandle<'_, usize>| run.join().expect("it does not panic");
        for mutant in &mutants {
            match &mutant.caught_by {
                Check::Test { package, target, test } => {
                    caught += report(mutant, workshop.test_fails(mutant, package, target, test));
                }
                Check::Scenario { scenario } => {
                    let built = workshop.build(mutant);
                    if running.len() == SCENARIOS_AT_ONCE {
                        caught += running.pop_front().map_or(0, join);
                    }
                    let run =
                        move || built.and_then(|()| workshop.scenario_fails(mutant, scenario));
                    running.push_back(scope.spawn(move || report(mutant, run())));
                }
            }
        }
        caught + running.into_iter().map(join).sum::<usize>()
    });
    println!("mutants: {caught} of {} caught", mutants.len());
    ensure!(caught == mutants.len(), "the logs are in {}", workshop.logs().display());
    Ok(())
}

/// Returns 1 if the bug was caught.
fn report(mutant: &Mutant, is_caught: Result<bool>) -> usize {
    let Mutant { name, caught_by, bug, .. } = mutant;
    match &is_caught {
        Ok(true) => println!("caught    {name}, by {caught_by}"),
        Ok(false) => println!("SURVIVED  {name}, which {caught_by} should catch: {bug}"),
        Err(error) => println!("ERROR     {name}: {error:#}"),
    }
    is_caught.is_ok_and(|is_caught| is_caught).into()
}
