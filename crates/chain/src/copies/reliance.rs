//! A validator that has just been replaced relies on others' copies of what it lacks. Those may have rotted
//! unnoticed, so they are read back before the next machine may go.

use tokio::time::Instant;

use crate::params::{RELIANCE_LASTS, SURVEY_PERIOD};

/// What a peer is to read back from its disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct Request {
    pub(crate) state: bool,
    pub(crate) archive: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum Reliance {
    #[default]
    Unasked,
    Awaited {
        since: Instant,
        asked: Instant,
        parts: Request,
    },
    /// The replacement has ended, and what this process lacks later is no sign of another.
    Over,
}

impl Reliance {
    /// What the other validators are to read, and since when. A small lack is fetched before that begins.
    pub(crate) fn wanted(self) -> Option<(Request, Instant)> {
        let Self::Awaited { since, asked, parts } = self else { return None };
        (since.elapsed() >= SURVEY_PERIOD && asked.elapsed() < RELIANCE_LASTS)
            .then_some((parts, since))
    }
}
