//! The date at which a run starts, in the forms of YAML's timestamps and of RFC 3339.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::LazyLock;

use chrono::{DateTime, Datelike, DurationRound, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta};
use regex::{Captures, Regex};
use serde::{Serialize, Serializer};
use tidelock_protocol::Span;
use tidelock_protocol::time::StartDate;

/// A host has booted, and its files were installed, a day before the start, which must be after
/// 1970 began. A pcap file counts its seconds in 32 bits, which end in 2106.
const YEARS: RangeInclusive<i32> = 1971..=2105;

static FORM: LazyLock<Regex> = LazyLock::new(|| {
    let form = r"(?ix-u) ^ (?<year>\d{4}) [-/] (?<month>\d\d?) [-/] (?<day>\d\d?)
        (?: (?: T | \s+ ) (?<hour>\d\d?) : (?<minute>\d\d) (?: : (?<second>\d\d) (?: [.,] (?<fraction>\d{1,9}) \d* )? )? )?
        (?: \s* (?: Z | UTC | GMT ) )?
        (?: \s* (?<sign>[-+]) (?<zone_hours>[01]?\d|2[0-3]) (?: :? (?<zone_minutes>[0-5]\d) )? )? $";
    Regex::new(form).expect("the pattern is valid")
});

/// A moment in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Date(NaiveDateTime);

impl Date {
    /// For a scenario that gives none. It is fixed, since a seed must give the same run on any day.
    pub const DEFAULT: Self = Self::new_year(2027);
    /// Shadow's, for which tornettools makes its keys.
    pub const SHADOWS: Self = Self::new_year(2000);

    const fn new_year(year: i32) -> Self {
        Self(NaiveDate::from_ymd_opt(year, 1, 1).expect("it exists").and_time(NaiveTime::MIN))
    }

    /// Returns the start of the day in which `time` lies, or the default if no run can start then.
    pub fn day_of(time: std::time::SystemTime) -> Self {
        let seconds = time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_secs();
        let day = DateTime::from_timestamp(seconds as i64, 0).map(|time| time.date_naive());
        let day = day.filter(|day| YEARS.contains(&day.year()));
        day.map_or(Self::DEFAULT, |day| Self(day.into()))
    }

    pub fn rounded_up_to_hour(self) -> Self {
        self.0.duration_round_up(TimeDelta::hours(1)).map_or(self, Self)
    }

    /// Stays as it is if no run can start that early.
    pub(crate) fn earlier_by(self, time: TimeDelta) -> Self {
        Some(self.0 - time).filter(|earlier| YEARS.contains(&earlier.year())).map_or(self, Self)
    }

    pub fn start(self) -> StartDate {
        let nanos = self.0.and_utc().timestamp_nanos_opt().expect("its year is in range");
        StartDate(Span::from_nanos(nanos as u64))
    }
}

/// Returns `None` if the calendar has no such moment.
fn in_utc(parts: &Captures<'_>) -> Option<NaiveDateTime> {
    let number = |name| parts.name(name).map_or(Some(0), |part| part.as_str().parse::<u32>().ok());
    let day = NaiveDate::from_ymd_opt(number("year")? as i32, number("month")?, number("day")?)?;
    let digits = parts.name("fraction").map_or(0, |fraction| fraction.len() as u32);
    let nanos = number("fraction")? * 10_u32.pow(9 - digits);
    let local =
        day.and_hms_nano_opt(number("hour")?, number("minute")?, number("second")?, nanos)?;
    let zone = TimeDelta::minutes((number("zone_hours")? * 60 + number("zone_minutes")?).into());
    match parts.name("sign").map(|sign| sign.as_str()) {
        None => Some(local),
        Some(_) if parts.name("hour").is_none() => None,
        Some("+") => Some(local - zone),
        Some(_) => Some(local + zone),
    }
}

impl FromStr for Date {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const EXAMPLES: &str = "`2027-03-31`, `2027-03-31 14:30` or `2027-03-31T14:30:00+02:00`";
        if ["now", "today"].iter().any(|word| text.eq_ignore_ascii_case(word)) {
            return Err(format!(
                "with `{text}`, a seed would give another run tomorrow; write a date, such as {EXAMPLES}"
            ));
        }
        let moment = FORM.captures(text.trim()).and_then(|parts| in_utc(&parts));
        let moment = moment.ok_or_else(|| {
            format!("`{text}` is not a date; write its year, month and day, as in {EXAMPLES}")
        })?;
        if !YEARS.contains(&moment.year()) {
            let (first, last) = YEARS.into_inner();
            return Err(format!("no run can start on `{text}`; choose from {first} to {last}"));
        }
        Ok(Self(moment))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (day, time) = (self.0.date(), self.0.time());
        if time == NaiveTime::MIN { write!(f, "{day}") } else { write!(f, "{day}T{time}Z") }
    }
}

impl Serialize for Date {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
