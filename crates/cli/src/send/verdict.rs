//! All that a failed `kestrel send` says of payments. It follows from what is saved, and not from the
//! step that failed: each payment is paid, will never be, or is open, and is this command's or another's.

use std::{
    cmp::Ordering,
    io,
    path::{Path, PathBuf},
};

use kestrel_client::{Error, Part, Run, RunError, Settlement};

use super::folder::{Entry, Label};

pub const NOTHING_NEW: &str = "nothing new was sent";
/// Of a command that has yet to look for its payment.
pub const NOT_LOOKED: &str = "nothing new was sent, but the payment may or may not be paid, and this command finds out safely";

/// Puts before an error what became of the command's own payment. Its saved outcome counts only if it
/// `is_confirmed`.
pub fn of_own(
    Entry { label, payment }: &Entry,
    is_confirmed: bool,
    cause: anyhow::Error,
) -> anyhow::Error {
    let (what, command) = (describe(payment), follow_up(label));
    match payment.outcome().filter(|_| is_confirmed) {
        Some(Settlement { paid: true, height, .. }) => cause.context(format!(
            "{what} was paid in block {height}, and {command} confirms that safely"
        )),
        Some(_) if payment.is_signed_for_good() => Never::of(payment).into(),
        Some(lost) if payment.stays_lost => Verdict::lost(lost).into(),
        _ if needs_its_payer(&cause) => {
            cause.context(format!("{what} may or may not be paid, and {NOTHING_NEW}"))
        }
        _ => {
            cause.context(format!("{what} may or may not be paid, and {command} finds out safely"))
        }
    }
}

/// Whether only the payer can decide how a payment of an earlier chain or release goes on. No retry does.
pub fn needs_its_payer(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(Error::Run(
            RunError::NotCarried(_)
                | RunError::Undecided(_)
                | RunError::CancelUndone
                | RunError::FirstBlocksDropped
                | RunError::NoTrace(_)
                | RunError::MaybePaid { .. }
        ))
    )
}

/// A flaw in what the command was given, which no retry mends. It says nothing of the payment's fate.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(String);

impl BadInput {
    /// Of a failure to take in a key or a payroll, unless that is the system's and may pass.
    pub fn of(error: anyhow::Error) -> anyhow::Error {
        use io::ErrorKind::{IsADirectory, NotFound, PermissionDenied};
        let may_pass = |it: &io::Error| {
            it.raw_os_error().is_some()
                && !matches!(it.kind(), IsADirectory | NotFound | PermissionDenied)
        };
        let is_passing = error.chain().any(|it| it.downcast_ref().is_some_and(may_pass));
        if is_passing { error } else { Self(format!("{error:#}")).into() }
    }

    /// Fails unless the sender's `next` nonce is that of `--nonce`. A later one may yet come.
    pub fn check_nonce(asked: Option<u64>, next: u64) -> anyhow::Result<()> {
        let why = format!("the sender's next nonce is {next}");
        match asked.map(|it| it.cmp(&next)) {
            Some(Ordering::Less) => Err(Self(why).into()),
            Some(Ordering::Greater) => Err(anyhow::Error::msg(why)),
            _ => Ok(()),
        }
    }

    /// Whether an error is one. So is a signer's failure, since a few tries with a wrong PIN lock a device.
    pub fn is_behind(error: &anyhow::Error) -> bool {
        match error.downcast_ref() {
            Some(Error::Signer(_)) => true,
            Some(Error::Run(RunError::Record(why))) => {
                why.get_ref().is_some_and(|it| it.is::<Self>())
            }
            _ => error.is::<Self>(),
        }
    }
}

/// The proof that some payment is not paid and never will be, by any copy. It has an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Never(String);

impl Never {
    pub fn signed() -> Self {
        Self("not paid, and never will be: its time ran out before it could be signed".into())
    }

    /// Of a run whose rows are all settled.
    pub fn of(payment: &Run) -> Self {
        let why = payment.failure().map(|it| it.to_string()).unwrap_or_default();
        let paid = payment.rows().filter(|it| it.is_paid()).flat_map(|it| it.parts()).count();
        let but = if paid > 0 {
            format!(", but for {paid} rows of {}", payment.parts().count())
        } else {
            String::new()
        };
        Self(format!("not paid, and never will be{but}: {why}"))
    }
}

/// A failure that says all by itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Verdict(String);

impl Verdict {
    fn lost(outcome @ Settlement { height, has_same_id, .. }: Settlement) -> Self {
        let conflict = Error::Conflict { height, has_same_id };
        Self(match has_same_id {
            true => format!("not paid by this command: {conflict}{}", caveat(outcome)),
            false if height == 0 => "not paid, and safe to make again: it was never sent".into(),
            false => format!("not paid, and safe to make again: {conflict}"),
        })
    }

    /// Of an id that two payments share, as those of an earlier release or of an earlier chain can.
    pub fn needs_ticket() -> Self {
        Self("pass the ticket, since two payments have this id".into())
    }

    pub fn unknown(folder: &Path) -> Self {
        Self(format!(
            "{} has no payment with this ticket or id, so it may or may not be paid: check --key and --record, \
             run its own command again if it had a name, or try `kestrel transfer ID`",
            folder.display()
        ))
    }
}

/// The refusal of a name that another payment has. No try of these arguments can succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OtherRows(String);

impl OtherRows {
    pub fn too_late(name: &str) -> Self {
        Self(format!("{NOTHING_NEW}: the time of {name} ran out before this machine could sign it"))
    }

    /// Of a name that all these payments have, each with a file that means only that one.
    pub fn ambiguous(name: &str, all: &[(PathBuf, &Run)]) -> Self {
        let line = |(file, payment): &(PathBuf, &Run)| {
            let fate = match payment.outcome() {
                Some(outcome) if outcome.paid => "is saved as paid",
                Some(_) if payment.is_signed_for_good() => "has ended",
                _ => "may be open",
            };
            format!("\n  {}: {}, which {fate}", file.display(), describe(payment))
        };
        let lines = String::from_iter(all.iter().map(line));
        Self(format!(
            "nothing was cancelled: several payments have the name {name}, so give the file of one:{lines}"
        ))
    }

    pub fn of(name: &str, payment: &Run) -> Self {
        Self(format!(
            "{NOTHING_NEW}: {name} holds another payment, or other rows: {}. That cannot be called off, so \
             see it through with its own command, and use another name only for what it does not pay",
            describe(payment)
        ))
    }
}

/// The refusal of what may be a second try at an earlier payment. It has an exit code of its own.
#[derive(Debug, thiserror::Error)]
#[error("{NOTHING_NEW}: {0}")]
pub struct Repeat(String);

impl Repeat {
    /// It names no ticket, which this command's caller would take for its own.
    pub fn of_payment(Entry { payment, .. }: &Entry, is_confirmed: bool) -> Self {
        let fate = match payment.outcome().filter(|it| it.paid && is_confirmed) {
            Some(Settlement { height, .. }) => format!("is paid in block {height}. If that was a try at this one, you are done"),
            None => "may or may not be paid. If that was a try at this one, see it through by its ticket or its name".into(),
        };
        Self(format!(
            "an earlier command has made {}, which {fate}. To pay again, give --name",
            describe(payment)
        ))
    }

    pub fn of_name(Entry { label, payment }: &Entry) -> Self {
        let (name, what) = (&label.name, describe(payment));
        let file = label.file.as_ref().map_or("--name".into(), |it| it.to_string_lossy());
        Self(format!(
            "the name {name} was used for {what}, with {file}. If this is that payment, run it with that \
             file, or add --name {name}. If it is another, give it a new --name"
        ))
    }

    pub fn of_lost_folder(folder: &Path) -> Self {
        Self(format!(
            "this key has paid from elsewhere than {}, so this name may be paid already. Bring its folder of \
             payments here, or see --record. If no other folder has this key's names, add --new-folder once",
            folder.display()
        ))
    }

    pub fn of_proposal(file: &Path) -> Self {
        Self(format!(
            "{} is already there, and its nonce is used. `kestrel submit` of it tells whether it was paid. \
             To pay again, give --out a new file",
            file.display()
        ))
    }

    pub fn of_payroll(Entry { label: Label { name, .. }, .. }: &Entry) -> Self {
        Self(format!(
            "the run {name} has the same rows. To see that through, run its own command. To pay them all \
             again, add --repeats {name}"
        ))
    }
}

/// Of an earlier command's payments that this one could not see through. It names no ticket either.
pub fn still_open(payment: &Run) -> String {
    let what = describe(payment);
    format!(
        "run this again, since an earlier command has left {what} open, which must be settled first"
    )
}

/// Of a payment that was sent with `--no-wait`, and is not known to be paid.
pub fn unheard(Entry { label, payment }: &Entry) -> String {
    let fate = match payment.outcome() {
        Some(_) if payment.is_signed_for_good() => format!("is {}", Never::of(payment)),
        Some(lost @ Settlement { height, .. }) => {
            format!(
                "was not paid, because a copy of this key took its nonce in block {height}{}",
                caveat(lost)
            )
        }
        None => {
            "may or may not be paid, because no node gives the block that used its nonce".into()
        }
    };
    let own = if payment.is_signed_for_good() {
        "own command says so too"
    } else if label.is_named {
        "own command pays it once"
    } else {
        "own `--resume` says more"
    };
    format!(
        "{NOTHING_NEW}: {}, which an earlier command sent with --no-wait, {fate}. Its {own}; run this again for \
         its own payment",
        describe(payment)
    )
}

/// The command that finds out what became of a payment.
pub fn follow_up(label: &Label) -> String {
    match (label.is_named, &label.file) {
        (true, Some(_)) => "its own `kestrel send --once` command".into(),
        (true, None) => "its own `kestrel send --name` command".into(),
        (false, _) => format!("`kestrel send --resume {}`", label.name),
    }
}

pub fn describe(payment: &Run) -> String {
    let Part { amount, to, reference, .. } = payment.parts().next().expect("a run has a row");
    let reference = reference.map(|it| format!(" for {:?}", it.as_str())).unwrap_or_default();
    match (payment.rows().count(), payment.parts().count()) {
        (_, 1) => format!("the payment of {amount} to {to}{reference}"),
        (1, parts) => format!("a split of {parts} payments"),
        (_, parts) => format!("a run of {parts} payments"),
    }
}

/// What to add to the news that a payment has lost its nonce.
fn caveat(outcome: Settlement) -> &'static str {
    let equal = " (it is an equal payment, so the id shows as final and the receiver has the amount \
                 once: pay again only if two payments were meant)";
    if outcome.has_same_id { equal } else { "" }
}
