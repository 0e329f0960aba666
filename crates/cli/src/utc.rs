//! Times as people read them.

use time::UtcDateTime;

/// Seconds since 1970, as in `2027-01-10T09:00:00Z`.
pub fn utc(seconds: u64) -> String {
    let time = seconds.try_into().ok().and_then(|it| UtcDateTime::from_unix_timestamp(it).ok());
    time.map_or("unknown".into(), |time| {
        let (hour, minute, second) = time.as_hms();
        format!("{}T{hour:02}:{minute:02}:{second:02}Z", time.date())
    })
}
