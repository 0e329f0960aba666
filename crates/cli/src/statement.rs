//! `kestrel statement`.

mod anchors;
mod month;

use std::{
    fs::{self, File},
    io::{self, Write},
    num::NonZeroUsize,
    os::fd::AsFd,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{AccountPayment, Line, Period, Statement};
use kestrel_ledger::{Address, Genesis};
use time::Date;

use self::{anchors::Anchors, month::Progress};
use crate::{params::LOOKUP_TIMEOUT, remote::Remote, send::files, table::as_cell, utc::utc};

const COLUMNS: [&str; 10] = [
    "time",
    "height",
    "place",
    "counterparty",
    "credit",
    "debit",
    "fee",
    "balance",
    "id",
    "reference",
];
/// Without a period or an earlier run, a statement has so many of the newest payments.
const NEWEST: usize = 50;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("period").args(["last", "month", "from_height"])))]
pub struct Args {
    /// An address that starts with kes1, or bare hex
    address: Address,
    /// So many of the newest payments [default: all since those that runs with these anchors have printed, or else 50]
    #[arg(long, value_name = "N")]
    last: Option<NonZeroUsize>,
    /// All payments of a month in UTC, such as 2027-01
    #[arg(long, value_name = "YYYY-MM", value_parser = month::parse)]
    month: Option<Date>,
    /// All payments from this block on
    #[arg(long, value_name = "H")]
    from_height: Option<u64>,
    /// And up to this one [default: the newest]
    #[arg(long, value_name = "H", requires = "from_height", conflicts_with_all = ["last", "month"])]
    to_height: Option<u64>,
    /// Prove that no payment is missing, from the balances that earlier runs have saved in this file, and add today's
    #[arg(long, value_name = "FILE")]
    anchors: Option<PathBuf>,
    /// Print only the payments, as CSV with their ids. All else goes to standard error
    #[arg(long)]
    csv: bool,
    // It gives a statement on a chain that has halted or ended. The gain was not measured. It is off because
    // the newest payments may then be missing. Turn it on to look into an outage. See journal/clients/poll-rule.md.
    /// Go without a poll that shows the balance to be recent
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut client = self.remote.connect_for(LOOKUP_TIMEOUT, self.stale).await?;
        let (genesis, address) = (client.trust().genesis().clone(), self.address);
        let (asked, progress) = match self.month {
            Some(month) => {
                let (heights, progress) = month::blocks(&mut client, month).await?;
                (Some(Period::Heights(heights)), Some(progress))
            }
            None => (self.period()?, None),
        };
        let file =
            self.anchors.map(|it| Anchors::open(it, *genesis.chain_id(), address)).transpose()?;
        let anchors = file.as_ref().map(Anchors::proven).unwrap_or_default();
        let bookmark = file.as_ref().and_then(Anchors::bookmark);
        let goes_on = asked.is_none();
        let since = bookmark.map(|it| Period::Heights(it.saturating_add(1)..=u64::MAX));
        let period = asked.or(since).unwrap_or(Period::Last(NEWEST));
        let statement =
            client.statement(&address, period, &anchors).await.context("no statement")?;
        if let Some(file) = file.as_ref().filter(|_| goes_on) {
            file.ensure_joined(&statement, &genesis)?;
        }
        let rows = statement.lines.iter().map(|line| row(&address, line, self.csv));
        let remarks = remarks(&statement, progress, &genesis);
        if self.csv {
            let mut out = csv::Writer::from_writer(io::stdout().lock());
            for row in [COLUMNS.map(String::from)].into_iter().chain(rows) {
                out.write_record(row).map_err(io::Error::from)?;
            }
            out.flush()?;
            eprintln!("{remarks}");
        } else {
            print_table(Vec::from_iter([COLUMNS.map(String::from)].into_iter().chain(rows)))?;
            say!("\n{remarks}");
        }
        let Some(file) = file else { return Ok(()) };
        // Last, so that a command which is killed, or loses power, has the same rows at its next try.
        sync_output().context("cannot save the rows")?;
        // Only `--from-height` says that the rest of an earlier chain is dealt with.
        let stays = file.is_between_chains() && !goes_on && self.from_height.is_none();
        file.save(&statement, if stays { 0 } else { statement.bookmark(bookmark) })
    }

    /// That of `--last` or `--from-height`.
    fn period(&self) -> Result<Option<Period>> {
        let Some(first) = self.from_height else {
            return Ok(self.last.map(|it| Period::Last(it.get())));
        };
        let last = self.to_height.unwrap_or(u64::MAX);
        ensure!(first <= last, "--to-height is below --from-height");
        Ok(Some(Period::Heights(first..=last)))
    }
}

/// Makes what was printed durable, if it went to a file.
fn sync_output() -> io::Result<()> {
    io::stdout().flush()?;
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() {
        output.sync_all()?;
        // The shell may have opened it in a folder that this command cannot.
        drop(fs::canonicalize("/dev/stdout").map(|it| files::sync_name(&it)));
    }
    Ok(())
}

/// A payment to oneself is a credit and a debit. Only the sender pays a fee.
fn row(address: &Address, Line { payment, balance, .. }: &Line, is_csv: bool) -> [String; 10] {
    let AccountPayment { height, timestamp, transfer: it } = payment;
    let (is_credit, is_debit) = (it.to == *address, it.from == *address);
    let shown = |number: Option<u64>| number.map_or("unknown".into(), |it| it.to_string());
    let only = |applies: bool, number| if applies { shown(number) } else { String::new() };
    [
        utc(timestamp / 1000),
        height.to_string(),
        shown(it.place.map(u64::from)),
        if is_debit { it.to } else { it.from }.to_string(),
        only(is_credit, Some(it.amount)),
        only(is_debit, Some(it.amount)),
        only(is_debit, it.fee),
        shown(*balance),
        it.id.to_string(),
        if is_csv {
            as_cell(it.reference)
        } else {
            it.reference.map(|it| it.to_string()).unwrap_or_default()
        },
    ]
}

/// Without the ids, which are too wide for a terminal.
fn print_table(rows: Vec<[String; 10]>) -> Result<()> {
    let widths: [usize; 8] =
        std::array::from_fn(|at| rows.iter().map(|it| it[at].len()).max().unwrap_or(0));
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:>width$}"));
        say!("{}", format!("{}  {}", Vec::from_iter(cells).join("  "), row[9]).trim_end());
    }
    Ok(())
}

fn remarks(statement: &Statement, month: Option<Progress>, genesis: &Genesis) -> String {
    let Statement { proven, heights, lines, opening, is_cut_short, complete_above, .. } = statement;
    let (first, last, count) = (heights.start(), heights.end(), lines.len());
    let mut remarks = vec![match heights.is_empty() {
        true => "The chain has no block in that period.".into(),
        false => format!("{count} payments in blocks {first} to {last}."),
    }];
    remarks.extend(match opening {
        _ if heights.is_empty() => None,
        Some(opening) => Some(format!("The balance before them was {opening}.")),
        None => Some(
            "Blocks from before protocol 3 do not show which payments cost the account fee, so some fees, and the \
                 balances before them, are unknown."
                .into(),
        ),
    });
    if month == Some(Progress::Running) {
        remarks
            .push("The month is not over on the chain, so this is not its whole statement.".into());
    }
    if *is_cut_short {
        remarks
            .push(format!("The nodes have dropped the blocks below {first}, which may hold more."));
    }
    if !genesis.ancestors().is_empty() {
        remarks.push("Payments on the chains that this one continues are left out.".into());
    }
    let balance = proven.account.unwrap_or_default().balance;
    remarks.push(format!("Proven: the balance is {balance} at height {}.", proven.height));
    let unproven = lines.iter().filter(|it| !it.is_proven).count();
    remarks.extend(match (unproven, complete_above) {
        _ if heights.is_empty() => None,
        (0, _) if statement.is_complete() => Some(match month {
            Some(Progress::Running) => format!("Proven: each payment and balance, and that none is missing up to block {last}."),
            _ => "Proven: each payment and balance, and that none is missing.".into(),
        }),
        (0, Some(height)) if height == first => Some(format!(
            "Proven: each payment, and that it has all above block {first}. That block may have more."
        )),
        (0, _) => Some(
            "Proven: each payment. Not proven: that no credit is missing, and so the other balances. That takes \
             --anchors, with a file from before the period."
                .into(),
        ),
        _ => Some(format!(
            "Not proven: the payments from before protocol 3, of which there are {unproven}, and the balances up to them. \
             They are the node's word, and one may be missing or false. `kestrel transfer ID --height H` proves one."
        )),
    });
    remarks.join("\n")
}
