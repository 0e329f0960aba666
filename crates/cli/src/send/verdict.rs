//! All that a failed `kestrel send` says of payments. It follows from what is saved, and not from the
//! step that failed: each payment is paid, will never be, or is open, and is this command's or another's.

use std::path::Path;

use anyhow::Result;
use kestrel_client::{Error, Settlement};
use kestrel_ledger::Address;

use super::{
    Send, files, payroll,
    record::{Entry, Stage},
    saved::{Row, Saved},
};

const NOTHING_NEW: &str = "nothing new was sent";
pub const UNPROVEN: &str = "its nonce is used, but the nodes have dropped the blocks of that time or do not \
    give them. Ask a node that keeps the history";

/// What a command has found out so far.
#[derive(Default)]
pub struct Known {
    /// The lines of `--csv`, and the recipients and amounts that are asked for.
    pub lines: Vec<u64>,
    pub rows: Vec<(Address, u64)>,
    /// Whether the record was read, and holds nothing that an earlier try may have left.
    pub has_no_forerunner: bool,
    pub own: Option<Entry>,
}

impl Known {
    /// Prints the rows of a payroll, and puts before an error what became of the payments.
    pub fn conclude(self, command: &Send, result: Result<()>) -> Result<()> {
        // Another run may have written the file, whatever this one has got to.
        let in_file = command.once.as_deref().filter(|_| self.own.is_none());
        let in_file = in_file.and_then(|file| Some((file, files::load(file).transpose()?)));
        let nothing = if self.has_no_forerunner { "nothing was sent" } else { NOTHING_NEW };
        let own = match (&self.own, &in_file) {
            (Some(own), _) if own.stage == Stage::Unsent => Err(nothing.into()),
            (Some(own), _) => Ok(&own.saved),
            (_, Some((_, Ok(saved)))) if saved.pays(&self.rows) => Ok(saved),
            (_, Some((file, Ok(saved)))) => Err(Verdict::other_rows(file, saved).0),
            (_, Some((file, Err(_)))) => {
                Err(format!("{NOTHING_NEW}, but {} may hold payments", file.display()))
            }
            _ if command.resume.is_some() => {
                Err("the payment may or may not be paid, and this command finds out safely".into())
            }
            _ => Err(nothing.into()),
        };
        let is_worded = result.as_ref().is_err_and(|it| it.is::<Verdict>());
        // With a verdict and no payments of its own, the file is another key's.
        let printed = match own {
            Ok(saved) if command.csv.is_some() && (self.own.is_some() || !is_worded) => {
                payroll::print(&self.lines, saved)
            }
            _ => Ok(()),
        };
        result.and(printed).map_err(|cause| match own {
            _ if is_worded => cause,
            Ok(saved) => of_own(saved, command.once.is_some(), cause),
            Err(words) => cause.context(words),
        })
    }
}

/// With `signs_anew`, a lost payment may have a successor that is paid.
fn of_own(saved: &Saved, signs_anew: bool, cause: anyhow::Error) -> anyhow::Error {
    let (what, command) = (saved.describe(), follow_up(saved));
    match saved.outcome() {
        Some(Settlement { paid: true, height, .. }) if !cause.is::<Disputed>() => cause.context(
            format!("{what} was paid in block {height}, and {command} confirms that safely"),
        ),
        Some(lost) if !signs_anew && !cause.is::<Disputed>() => Verdict::lost(saved, lost).into(),
        _ => {
            cause.context(format!("{what} may or may not be paid, and {command} finds out safely"))
        }
    }
}

/// The nodes' word against what is saved.
#[derive(Debug, thiserror::Error)]
pub enum Disputed {
    #[error("no node confirms that the chain still has block {0}")]
    Block(u64),
    #[error(
        "the nodes show a history without the validators under which it was signed: ask another node"
    )]
    Set,
}

/// A failure that says all by itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Verdict(String);

impl Verdict {
    fn lost(saved: &Saved, outcome @ Settlement { height, has_same_id, .. }: Settlement) -> Self {
        let conflict = Error::Conflict { height, has_same_id };
        Self(match has_same_id {
            _ if !saved.more.is_empty() => format!("{} is not paid whole", saved.describe()),
            true => format!("not paid by this command: {conflict}{}", caveat(outcome)),
            false if saved.file.is_some() => {
                format!("{conflict}, and {} makes it anew", follow_up(saved))
            }
            false => format!("not paid, and safe to make again: {conflict}"),
        })
    }

    /// Of a payment that was never sent. `twin` is of one that `--resume ID` may have meant instead.
    pub fn overtaken(twin: Option<Settlement>) -> Self {
        Self(match twin {
            Some(Settlement { height, .. }) => format!(
                "two payments have this id: one is paid in block {height} and was reported so, and the \
                 other was never sent. Pass the ticket, or pay again only if two payments were meant"
            ),
            None => {
                "not paid, and safe to make again: its command ended before it was sent, and a \
                     later one has its nonce"
                    .into()
            }
        })
    }

    /// Of an id that two payments share, if the one receipt may have been given already.
    pub fn needs_ticket() -> Self {
        let words = "pass the ticket, since two payments have this id: one was never sent, and the \
                     other's command ended just as it was calling that one final";
        Self(words.into())
    }

    pub fn unknown() -> Self {
        let words = "that is not this key's last payment, nor one that is still unreported: if it was made \
                     with --once and that file is still there, run its command again, and otherwise try \
                     `kestrel transfer ID`";
        Self(words.into())
    }

    pub fn other_rows(file: &Path, saved: &Saved) -> Self {
        let paid = saved.rows().filter(|it| it.is_paid()).count();
        Self(format!(
            "{NOTHING_NEW}: {} holds another payment, or other rows: {}, with {paid} paid and {} open. \
             Keep it, and use another file only for what it does not pay",
            file.display(),
            saved.describe(),
            saved.rows().count() - paid
        ))
    }

    pub fn maybe_succeeded(saved: &Saved, Settlement { height, .. }: Settlement) -> Self {
        Self(format!(
            "{} may be paid already, and is not made again: block {height} holds an equal payment with \
             nonce {}, which an earlier release may have made from a copy of this file. Check what \
             that one paid for, and only if it was something else, pay with a new file",
            saved.describe(),
            saved.last_nonce()
        ))
    }
}

/// Of an earlier command's payments that this one could not see through. It names no ticket, which this
/// command's caller would take for its own.
pub fn still_open(saved: &Saved) -> String {
    let whose = if saved.file.is_some() { "`kestrel send --once`" } else { "command" };
    format!(
        "run this again, since an earlier {whose} has left {} open, which must be settled first",
        saved.describe()
    )
}

/// Why a command stops for the payment of an earlier one, which had left it at the stage `left_at`.
/// `copy` is the record that keeps it if it is unproven.
pub fn news(entry: &Entry, left_at: Stage, is_equal: bool, copy: &Path) -> Option<String> {
    let (saved, again) = (&entry.saved, "run this again only to make another payment");
    let (what, was_shown) = (saved.describe(), entry.is_shown || left_at == Stage::Accepted);
    let whose = match was_shown {
        true => " (that command had printed its id)",
        false => "",
    };
    let news = match (left_at, saved.outcome()) {
        (_, None) => {
            let command = if was_shown { "Its own `--resume`".into() } else { follow_up(saved) };
            format!(
                "of an earlier command{whose}, {what} may or may not be paid: {UNPROVEN}. {command} finds \
                 it in --record {}; {again}",
                copy.display()
            )
        }
        (Stage::Accepted, Some(lost @ Settlement { paid: false, height, .. })) => format!(
            "{what}, which an earlier command sent with --no-wait, was not paid, because a copy of this \
             key took its nonce in block {height}{}; run this again for its own payment",
            caveat(lost)
        ),
        (Stage::Signed | Stage::Named, Some(Settlement { paid, height, .. }))
            if saved.rows().any(Row::is_paid) =>
        {
            let part = if paid { "" } else { "partly " };
            match is_equal {
                true => format!(
                    "{what}, whose command did not finish, is {part}paid in block {height}{whose}; {again}"
                ),
                false => format!(
                    "a different command had left {what} open, which block {height} has {part}paid; run \
                     this again for its own payment"
                ),
            }
        }
        _ => return None,
    };
    Some(format!("{NOTHING_NEW}: {news}"))
}

/// The command that finds out what became of these payments.
pub fn follow_up(saved: &Saved) -> String {
    match saved.file.is_some() {
        true => "its own `kestrel send --once` command".into(),
        false => format!("`kestrel send --resume {}`", saved.ticket()),
    }
}

/// What to add to the news that a payment has lost its nonce.
fn caveat(outcome: Settlement) -> &'static str {
    let equal = " (it is an equal payment, so the id shows as final and the receiver has the amount \
                 once: pay again only if two payments were meant)";
    if outcome.has_same_id { equal } else { "" }
}
