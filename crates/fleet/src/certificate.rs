//! What a fleet's certificate says of its holder, and how its holder is told that it ends.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use tracing::warn;
use yasna::tags::TAG_UTCTIME;
use yasna::{ASN1Result, BERReader};

use crate::{Member, locked};

/// A certificate is due for renewal so long before its end, or for the last half of its life if that is shorter.
const NOTICE: Duration = Duration::from_hours(30 * 24);
const CLOCK_ERROR: Duration = Duration::from_hours(24);
const WARNING_INTERVAL: Duration = Duration::from_hours(24);
const MIN_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Certificate {
    pub member: Member,
    /// When it was issued, as Unix time in milliseconds. It is 0 in a certificate that never had an end.
    pub serial: u64,
    pub expires: SystemTime,
}

impl Certificate {
    /// What it says is only a claim until TLS has verified it.
    pub(crate) fn read(certificate: &CertificateDer) -> Option<Self> {
        let (serial, expires) = serial_and_end(certificate).ok()?;
        Some(Self { member: Member::of(certificate)?, serial, expires })
    }

    pub fn time_left(&self) -> Duration {
        self.expires.duration_since(SystemTime::now()).unwrap_or_default()
    }

    /// Whether it has expired, or soon will.
    pub fn is_due(&self) -> bool {
        SystemTime::now() >= self.due()
    }

    fn due(&self) -> SystemTime {
        let issued = UNIX_EPOCH + Duration::from_millis(self.serial);
        // A serial number never goes back, so after one run with a wrong date it says nothing of the certificate's life.
        let is_issue_known = issued <= SystemTime::now() + CLOCK_ERROR;
        let life = self.expires.duration_since(issued).ok().filter(|_| is_issue_known);
        self.expires - life.map_or(NOTICE, |life| NOTICE.min(life / 2))
    }

    pub fn for_status(&self) -> tidelock_dispatch::Certificate {
        let [due_s, expires_s] = [self.due(), self.expires]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
        tidelock_dispatch::Certificate { name: self.member.name.clone(), due_s, expires_s }
    }

    /// Fails with a message for its holder if it has expired.
    pub fn require_unexpired(&self) -> Result<(), String> {
        if self.time_left().is_zero() { Err(self.notice("expired")) } else { Ok(()) }
    }

    /// Warns from when it is due, for as long as this is awaited.
    pub(crate) async fn keep_warning(&self) -> Infallible {
        loop {
            self.warn_if_due();
            tokio::time::sleep((self.time_left() / 8).clamp(MIN_PAUSE, WARNING_INTERVAL)).await;
        }
    }

    /// A process warns once a day at most.
    pub(crate) fn warn_if_due(&self) {
        static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
        if !self.is_due() || self.time_left().is_zero() {
            return;
        }
        let mut warned = locked(&WARNED);
        if warned.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            warn!("{}", self.notice("expires"));
        }
    }

    fn notice(&self, verb: &str) -> String {
        let (member, end) = (&self.member, humantime::format_rfc3339_seconds(self.expires));
        format!(
            "the certificate of {member} {verb} at {end}; `tidelock fleet plan FOLDER`, with the \
             folder of the fleet's plans, writes a new file"
        )
    }
}

/// Reads two fields of a `TBSCertificate` (RFC 5280, 4.1), which rustls checks and doesn't show.
fn serial_and_end(certificate: &[u8]) -> ASN1Result<(u64, SystemTime)> {
    let elements = |sequence: &[u8], count: usize| {
        let read = |reader: BERReader| reader.collect_sequence_of(|element| element.read_der());
        let elements = yasna::parse_der(sequence, read)?;
        let too_few = yasna::ASN1Error::new(yasna::ASN1ErrorKind::Eof);
        if elements.len() >= count { Ok(elements) } else { Err(too_few) }
    };
    let fields = elements(&elements(certificate, 1)?[0], 5)?;
    // Earlier versions took 20 bytes of a hash for a serial number.
    let serial = yasna::parse_der(&fields[1], |reader| reader.read_u64()).unwrap_or(0);
    let end = yasna::parse_der(&elements(&fields[4], 2)?[1], |reader| {
        if reader.lookahead_tag()? == TAG_UTCTIME {
            Ok(*reader.read_utctime()?.datetime())
        } else {
            Ok(*reader.read_generalized_time()?.datetime())
        }
    })?;
    Ok((serial, end.into()))
}

#[test]
fn a_weekly_renewal_misses_no_plan_of_some_weeks_whatever_its_serial_number() {
    let is_due = |issued_day: i64, last_day: i64| {
        let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
        let time_s = |day: i64| now_s.strict_add_signed(day * 86_400);
        let member = Member { role: crate::Role::Worker, name: "spot".into() };
        let expires = UNIX_EPOCH + Duration::from_secs(time_s(last_day));
        Certificate { member, serial: time_s(issued_day) * 1000, expires }.is_due()
    };
    assert!(is_due(-14, 6) && !is_due(-7, 13));
    assert!(is_due(-61, 29) && !is_due(-59, 31));
    assert!(is_due(400, 29) && !is_due(400, 31));
}
