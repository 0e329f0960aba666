//! `kestrel statement`.

use std::{io, num::NonZeroUsize, path::PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_client::{AccountPayment, Line, Period, Statement, VerifyingClient};
use kestrel_ledger::{Account, Address, Anchor, ChainId, Genesis, decimal};
use serde::{Deserialize, Serialize};
use time::Date;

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
/// Without a period or an anchor, a statement has so many of the newest payments.
const NEWEST: usize = 50;

/// A proven value of an account, in the file of `--anchors`.
#[derive(Serialize, Deserialize)]
struct Saved {
    chain_id: ChainId,
    address: Address,
    height: u64,
    #[serde(with = "decimal")]
    balance: u64,
    #[serde(with = "decimal")]
    nonce: u64,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("period").args(["last", "month", "from_height"])))]
pub struct Args {
    /// An address that starts with kes1, or bare hex
    address: Address,
    /// So many of the newest payments [default: all since the newest anchor, or else 50]
    #[arg(long, value_name = "N")]
    last: Option<NonZeroUsize>,
    /// All payments of a month in UTC, such as 2027-01
    #[arg(long, value_name = "YYYY-MM", value_parser = parse_month)]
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

/// Its first day.
fn parse_month(text: &str) -> Result<Date, &'static str> {
    let date = || {
        let (year, month) = text.split_once('-')?;
        let year = year.parse().ok().filter(|it| (1970..9999).contains(it))?;
        Date::from_calendar_date(year, month.parse::<u8>().ok()?.try_into().ok()?, 1).ok()
    };
    date().ok_or("expected a year and a month, such as 2027-01")
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut client = self.remote.connect_for(LOOKUP_TIMEOUT, self.stale).await?;
        let (chain_id, address) = (*client.trust().genesis().chain_id(), self.address);
        let file = self.anchors.clone().map(files::resolve).transpose()?;
        let mut saved: Vec<Saved> =
            file.as_deref().map(files::read).transpose()?.flatten().unwrap_or_default();
        let own = saved.iter().filter(|it| (it.chain_id, it.address) == (chain_id, address));
        let anchors = Vec::from_iter(own.map(|&Saved { height, balance, nonce, .. }| Anchor {
            height,
            account: Account { balance, nonce },
        }));
        let period = self.period(&mut client, &anchors).await?;
        let statement =
            client.statement(&address, period, &anchors).await.context("no statement")?;
        let rows = statement.lines.iter().map(|line| row(&address, line, self.csv));
        let remarks = remarks(&statement, client.trust().genesis());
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
        // Last, so that a command which is killed has the same rows at its next try.
        let (height, Account { balance, nonce }) =
            (statement.proven.height, statement.proven.account.unwrap_or_default());
        saved.push(Saved { chain_id, address, height, balance, nonce });
        file.map_or(Ok(()), |it| files::replace(&it, &saved))
    }

    async fn period(&self, client: &mut VerifyingClient, anchors: &[Anchor]) -> Result<Period> {
        if let Some(first) = self.from_height {
            let last = self.to_height.unwrap_or(u64::MAX);
            ensure!(first <= last, "--to-height is below --from-height");
            return Ok(Period::Heights(first..=last));
        }
        let Some(month) = self.month else {
            let newest = anchors.iter().map(|it| it.height).max().filter(|_| self.last.is_none());
            let last = Period::Last(self.last.map_or(NEWEST, NonZeroUsize::get));
            return Ok(newest.map_or(last, |it| Period::Heights(it.saturating_add(1)..=u64::MAX)));
        };
        let start = 1000 * month.midnight().as_utc().unix_timestamp() as u64;
        let end = start + u64::from(month.month().length(month.year())) * 86_400_000;
        let cuts =
            client.heights_at(&[start, end]).await.context("cannot find the month's blocks")?;
        // A month to come must not get the blocks that are made meanwhile.
        Ok(Period::Heights(cuts[0].height..=cuts[1].height - 1))
    }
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

fn remarks(statement: &Statement, genesis: &Genesis) -> String {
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
        (0, Some(height)) if height < first => Some("Proven: each payment and balance, and that none is missing.".into()),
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
