//! The sum that a file's author states, and against which the file is checked.
//!
//! A file that is cut short, or in which a stray separator has moved a cell, is still valid CSV.
//! Only a fact from outside its rows tells it from a sound one.

use std::io::{self, IsTerminal};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};

use super::amount::number;

/// What a file of amounts is checked against.
#[derive(Clone, Copy)]
pub struct Control {
    /// As given with `--total`.
    pub total: Option<u64>,
    /// Whether money is about to move by this file alone. Then it needs a total, and checksums.
    /// Otherwise a saved run or a genesis vouches for it, or it is for a test network.
    pub is_binding: bool,
}

/// What has been read of a file.
#[derive(Default)]
pub struct Tally {
    rows: u64,
    sum: u128,
    /// The figure in the file's own row `total`.
    pub stated: Option<u64>,
    /// The first thing that looks like a slip. A total that agrees clears it.
    pub doubt: Option<Error>,
}

impl Tally {
    pub fn add(&mut self, amount: u64) {
        self.rows += 1;
        self.sum += u128::from(amount);
    }
}

impl Control {
    /// No error has the sum of the rows, since people would copy it.
    pub fn check(self, tally: Tally) -> Result<()> {
        let Tally { rows, sum, stated, doubt } = tally;
        let totals = Vec::from_iter(self.total.into_iter().chain(stated));
        let totals = match (&totals[..], doubt.as_ref()) {
            ([], None) if !self.is_binding => return Ok(()),
            ([], _) if can_ask() => vec![ask()?],
            ([], None) => return Err(unstated()),
            ([], Some(doubt)) if self.is_binding => {
                bail!("{doubt:#}. If that is sound, {}", unstated())
            }
            ([], Some(doubt)) => bail!("{doubt:#}"),
            _ => totals,
        };
        let Some(total) = totals.into_iter().find(|it| u128::from(*it) != sum) else {
            return Ok(());
        };
        let mismatch =
            format!("the amounts of its {rows} rows do not add up to the total of {total}");
        match doubt {
            Some(doubt) => Err(doubt.context(mismatch)),
            None => bail!(
                "{mismatch}: the file may be cut short, or a separator may have split or moved an amount"
            ),
        }
    }

    /// For a large file that cannot state its own total, and should not be read in vain.
    pub fn expect_total(self) -> Result<()> {
        ensure!(!self.is_binding || self.total.is_some() || can_ask(), unstated());
        Ok(())
    }
}

fn unstated() -> Error {
    anyhow!(
        "it needs the sum of its amounts, as your own books have it: pass --total N, or end a CSV file with a row `total`"
    )
}

fn can_ask() -> bool {
    !cfg!(test) && io::stdin().is_terminal() && io::stderr().is_terminal()
}

fn ask() -> Result<u64> {
    eprint!("What is the sum of the amounts, by your own books? ");
    let typed = io::stdin().lines().next().with_context(unstated)??;
    number(typed.trim())
}
