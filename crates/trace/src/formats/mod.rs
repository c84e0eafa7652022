//! The numbered formats of a run. This build writes the last, and reads them all as they are stored.
//!
//! Readers see only today's records. So far the formats encode calls, packets and the world's links
//! alike, and differ in their events. `N.json` describes the types of format N: `cargo xtask sample`
//! wrote it from the code of its day, and [`events`] reads old events by it.
//!
//! | format | what was new |
//! |---|---|
//! | 4 | services' states and the writers of output; zeros in `hosts/` are counted and not hashed |
//! | 5 | the records of the verdict's contract |
//! | 6 | full disks, the threads that wrote a report, and kept files that are stored once |
//! | 7 | shared starts, orders and the new faults |
//! | 8 | containers' probes and shared volumes, the files that a host left unchanged, and more evidence of what struck |
//! | 9 | the changes that hosts repeat in a shared volume, and replays that keep an older format's faults |
//! | 10 | the facts of each end, text of unlisted files and of buffers, the start's date, hard links, branches' random numbers, and a failure's line of source |
//! | 11 | measures, churn, edges with a bandwidth, tunnels' packets, roaming, test commands, views of shared volumes, and more faults |
//! | 12 | marks of broadcasts and of output that may be held back, longer reports, and what a fork leaves to each seed |

mod events;
mod types;
mod value;

use std::sync::LazyLock;

pub(crate) use self::events::OldEvents;
use self::types::Types;
use self::value::Value;
use crate::{Error, Manifest, Result};

/// The format that this build writes.
pub const FORMAT: u64 = 12;
/// The checksums of this format hash zeros like any other bytes.
pub(crate) const PLAIN_FORMAT: u64 = 3;

/// A format that an earlier release wrote.
pub(crate) struct OldFormat {
    number: u64,
    /// The [`Manifest::version`] of that release, and its commit.
    release: (&'static str, &'static str),
    /// The [`Manifest::protocol`] of that release. Other builds gave this number to other encodings.
    protocol: &'static str,
    types: LazyLock<Types>,
    /// Turns an event into one of the next format, where going by names is not enough.
    upgrade: fn(&mut Value<'_>),
}

static OLD_FORMATS: [OldFormat; 9] = [
    OldFormat {
        number: 3,
        release: ("0.1.0+7f01fb6bf3b8", "b49ecbf"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("3.json"))),
        upgrade: name_the_writer,
    },
    OldFormat {
        number: 4,
        release: ("0.1.0+9dcff261981d", "77cac5d"),
        protocol: "e6f56fa2da8c",
        types: LazyLock::new(|| types(include_str!("4.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 5,
        release: ("0.1.0+ce6a85bc1224", "45a71fc"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("5.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 6,
        release: ("0.1.0+d6502edbdc2c", "578acf2"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("6.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 7,
        release: ("0.1.0+6bcc33d19dd2", "d0bfdee"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("7.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 8,
        release: ("0.1.0+49f904026f7c", "07d2c80"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("8.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 9,
        release: ("0.1.0+039cefcef037", "2d8b375"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("9.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 10,
        release: ("0.1.0+feede853bde2", "9687e2f"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("10.json"))),
        upgrade: |_| {},
    },
    OldFormat {
        number: 11,
        release: ("0.11.0+6963e3ddcab8", "ffa67d1c"),
        protocol: "",
        types: LazyLock::new(|| types(include_str!("11.json"))),
        upgrade: |_| {},
    },
];

fn types(json: &str) -> Types {
    serde_json::from_str(json).expect("a test reads each format's types")
}

/// Format 3 filed all output under the process that the scenario had started.
fn name_the_writer(event: &mut Value<'_>) {
    if let Value::Variant("Output", fields) = event
        && let Some(process) = fields.field("process").cloned()
        && let Value::Fields(fields) = &mut **fields
    {
        fields.push(("writer", process));
    }
}

pub(crate) fn is_known(format: u64) -> bool {
    (OLD_FORMATS[0].number..=FORMAT).contains(&format)
}

impl Manifest {
    /// The commit of the build that made the run, if that is an earlier release.
    pub fn commit(&self) -> Option<&'static str> {
        let mut releases = OLD_FORMATS.iter().map(|format| format.release);
        releases.find(|(version, _)| *version == self.version).map(|(_, commit)| commit)
    }

    /// How the run's events are read. `None` if they are stored as this build would store them.
    pub(crate) fn old_events(&self) -> Result<Option<OldEvents>> {
        let place = OLD_FORMATS.iter().position(|format| format.number == self.format);
        if self.protocol != place.map_or("", |place| OLD_FORMATS[place].protocol) {
            return Err(Error::OtherBuild(self.version.clone()));
        }
        Ok(place.map(|place| OldEvents(&OLD_FORMATS[place..])))
    }
}

#[test]
fn every_format_since_the_first_release_is_listed() {
    assert!(OLD_FORMATS.iter().map(|format| format.number).eq(PLAIN_FORMAT..FORMAT));
}
