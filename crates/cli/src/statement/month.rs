//! The blocks of a month.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, ensure};
use kestrel_client::VerifyingClient;
use time::{Date, UtcDateTime};
use tokio::time::{Instant, sleep};

/// A month that ends so soon by this machine's clock is waited for, like one that has ended.
const ALMOST_OVER: Duration = Duration::from_secs(60);
/// For so long, with such pauses.
const PATIENCE: Duration = Duration::from_secs(150);
const PAUSE: Duration = Duration::from_secs(5);

/// How far the chain has got with a month.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// Its blocks are the same for ever.
    Over,
    /// More may come.
    Running,
}

/// Its first day.
pub fn parse(text: &str) -> Result<Date, &'static str> {
    let date = || {
        let (year, month) = text.split_once('-')?;
        let year = year.parse().ok().filter(|it| (1970..9999).contains(it))?;
        Date::from_calendar_date(year, month.parse::<u8>().ok()?.try_into().ok()?, 1).ok()
    };
    date().ok_or("expected a year and a month, such as 2027-01")
}

/// Whoever asks for a month that is over by his own clock wants all of it, so that waits for the chain.
pub async fn blocks(
    client: &mut VerifyingClient,
    first_day: Date,
) -> Result<(RangeInclusive<u64>, Progress)> {
    let start = first_day.midnight().as_utc();
    let end = start + time::Duration::days(first_day.month().length(first_day.year()).into());
    let times = [start, end].map(|it| 1000 * it.unix_timestamp() as u64);
    let (is_due, began) = (UtcDateTime::now() + ALMOST_OVER >= end, Instant::now());
    loop {
        let cuts = client.heights_at(&times).await.context("cannot find the month's blocks")?;
        // A month to come must not get the blocks that are made meanwhile.
        let heights = cuts[0].height..=cuts[1].height - 1;
        if cuts[1].exists {
            return Ok((heights, Progress::Over));
        }
        if !is_due || client.accepts_stale() {
            return Ok((heights, Progress::Running));
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "the month is over by this machine's clock, but not yet by the leaders': try again later"
        );
        sleep(PAUSE).await;
    }
}
