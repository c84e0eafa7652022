//! What pins the format that this build writes: a description of its types, checksums of what it
//! encodes by hand, and a sample. None of them may change once the format is released.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use serde_reflection::{Tracer, TracerConfig};
use tidelock_inputs::{Bundle, Fact, Listing};
use tidelock_protocol::counted::{Execution, Metering, Onset};
use tidelock_protocol::record::{self, Encoder, Event, Record};
use tidelock_protocol::world::{self, Conditions, HostEntry, HostPlan, Link, WorldBuilder};
use tidelock_protocol::world::{chaos, lifecycle, network, strike, zone};
use tidelock_protocol::{Instant, Span, lower, notice, order};
use tidelock_tests::{Bench, binary, root, samples};
use tidelock_trace::show::Line;
use tidelock_trace::{
    Digest, FORMAT, HostDigest, HostHasher, Manifest, Run, Settings, Stored, Verdict,
};
use xshell::{Shell, cmd};

/// The format of the sample that each build encodes again.
const EXAMPLE_FORMAT: u64 = 4;

pub fn renew(shell: &Shell) -> Result<()> {
    require_unreleased(FORMAT)?;
    let (tidelock, archive) = (binary("tidelock"), samples::archive(FORMAT));
    cmd!(shell, "tests/samples/make {tidelock} {archive}").run()?;
    pins()?.into_iter().try_for_each(|(path, text)| Ok(shell.write_file(path, text)?))
}

fn require_unreleased(format: u64) -> Result<()> {
    ensure!(
        !samples::released().contains(&format),
        "format {format} is released, so it can't change. Raise FORMAT in \
         crates/trace/src/formats/mod.rs, and list {format} there among the old formats"
    );
    Ok(())
}

/// The files that describe the format, with what they must hold.
fn pins() -> Result<[(PathBuf, String); 2]> {
    let example = Bench::with_sample(EXAMPLE_FORMAT);
    let checksums = json!({
        "records": records(&example)?,
        "world": Digest::of(&table()),
        "manifest": Digest::of(&manifest().to_bytes()),
        "bundle": bundle(&example)?,
    });
    Ok([
        (root().join(format!("crates/trace/src/formats/{FORMAT}.json")), types()?),
        (samples::path(format!("{FORMAT}.checksums.json")), format!("{checksums:#}\n")),
    ])
}

/// Every type that `serde` stores, with a line for each field of a structure and each variant.
fn types() -> Result<String> {
    const HASH: &str = "0000000000000000000000000000000000000000000000000000000000000000";
    let config = TracerConfig::default().default_borrowed_str_value(HASH);
    let mut tracer = Tracer::new(config.default_string_value(HASH.into()));
    macro_rules! trace {
        ($($type:ty,)*) => {
            $(tracer.trace_simple_type::<$type>().map_err(|error| anyhow!("{error}"))?;)*
        };
    }
    // The tracer finds structures by itself, but each enum must be listed.
    trace!(
        Event,
        record::Action,
        record::DiskHarm,
        record::Dropped,
        record::FileKind,
        record::Hold,
        record::ReadyKind,
        record::Stage,
        record::State,
        record::Status,
        record::Stream,
        record::Wait,
        notice::EndReason,
        notice::Notice,
        order::Outcome,
        order::Task,
        HostPlan,
        Execution,
        Metering,
        world::container::Look,
        world::container::PodState,
        world::container::ProbeAction,
        world::container::ProbeRole,
        world::container::SharedChange,
        world::container::SharedUse,
        world::Cue,
        world::Damage,
        world::DiskFault,
        world::FileOwner,
        world::FileSource,
        world::HostFault,
        world::LinkEffect,
        world::LinkPart,
        chaos::Aim,
        chaos::Harm,
        chaos::Steps,
        lifecycle::Effect,
        lifecycle::Leaving,
        lifecycle::Meaning,
        lifecycle::Port,
        lifecycle::Readiness,
        lifecycle::Runs,
        network::CongestionControl,
        network::Dependence,
        network::Place,
        network::PortAssignment,
        network::Qdisc,
        network::QueueLimit,
        strike::Cue,
        strike::Direction,
        strike::Phase,
        strike::Trigger,
        zone::Zone,
        zone::Entry,
        zone::Data,
        Verdict,
        tidelock_trace::Outcome,
        tidelock_trace::Unit,
        std::net::IpAddr,
        Listing,
        Fact,
        lower::Kind,
        lower::Question,
    );
    let types = tracer.registry().map_err(|error| anyhow!("{error}; list it in {}", file!()))?;
    Ok(in_lines(&json!(types), 0) + "\n")
}

fn in_lines(value: &Value, depth: usize) -> String {
    let (brackets, items) = match value {
        Value::Object(entries) if depth < 3 => {
            let entry = |(key, value)| format!("{key:?}: {}", in_lines(value, depth + 1));
            (['{', '}'], Vec::from_iter(entries.iter().map(entry)))
        }
        Value::Array(items) if depth < 3 => {
            (['[', ']'], items.iter().map(Value::to_string).collect())
        }
        _ => return value.to_string(),
    };
    let [open, close] = brackets;
    match &items[..] {
        [only] => format!("{open}{only}{close}"),
        _ => {
            let indent = if depth == 0 { "" } else { "  " };
            format!("{open}\n{indent}{}\n{close}", items.join(&format!(",\n{indent}")))
        }
    }
}

/// A digest of the example's calls and packets as this build decodes them, and one of its records as it
/// encodes them again. A change that the decoder and the encoder share shows only in the first.
fn records(example: &Bench) -> Result<[Digest; 2]> {
    let (mut decoded, mut hasher) = (String::new(), HostHasher::default());
    for name in ["runs/faults", "runs/chaos", "runs/ends", "runs/job"] {
        let run = Run::open(&example.path(name))?;
        for host in run.hosts() {
            let (mut cursor, mut encoder) = (run.records(host), Encoder::new(false));
            let mut frames = Vec::new();
            while let Some(entry) = cursor.read()? {
                if !matches!(entry.record, Record::Event(_)) {
                    let (run, entry) = (&run, &entry);
                    decoded += &Line { run, signatures: |_| None, host, entry, accesses: None }
                        .to_string();
                }
                if !matches!(entry.record, Record::Event(Event::Retired { .. })) {
                    encoder.encode(entry.at, &entry.record, &mut frames);
                }
            }
            encoder.finish(&mut frames);
            hasher.add(&frames);
        }
    }
    Ok([Digest::of(decoded.as_bytes()), hasher.digest()])
}

fn table() -> Vec<u8> {
    let link = Link { up_bits_per_second: 1000, down_bits_per_second: 2000 };
    let first = Conditions::clean(Span::from_millis(3), link);
    let later = Conditions { since: Instant::from_nanos(4), cuts_in: 5, dns_faults: 6, ..first };
    let mut builder = WorldBuilder::new(7, Instant::from_nanos(8));
    for (name, last_byte) in [("b", 9), ("a", 10)] {
        let plan = &HostPlan { name: name.into(), ..HostPlan::default() };
        let address = Ipv4Addr::new(11, 0, 0, last_byte);
        builder.add_host(HostEntry { plan, address, node: 0, timeline: &[first, later] });
    }
    builder.build()
}

/// It has each field that could be left out.
fn manifest() -> Manifest {
    let digest = Digest::of(b"");
    let link = Stored::Link { link: "file".into() };
    let files = [Stored::File { bytes: 0, blake3: digest }, link, Stored::EmptyFolder {}];
    Manifest {
        format: FORMAT,
        version: "version".into(),
        protocol: "protocol".into(),
        digest,
        digest_only: true,
        seed: 1,
        verdict: Verdict::default(),
        caveats: vec!["caveat".into()],
        ended_ns: Instant::ZERO,
        payloads: true,
        settings: Settings {
            draws_of_format_7: true,
            defaults_of_format_9: true,
            edition_of_format_10: true,
            edition_of_format_11: true,
            date_ns: Some(Default::default()),
            watched: [1].into(),
            fork: Some(String::new()),
            scenario: "scenario".into(),
            side_files: vec!["side file".into()],
            chaos: true,
            branches: vec!["branch".into()],
            counted: [(1, Onset { at: Instant::ZERO, thread: 2, work: 3 })].into(),
            whole_files: true,
            only_host: Some("host".into()),
            retired: BTreeMap::new(),
        },
        inputs: Value::Null,
        hosts: vec![HostDigest { name: "host".into(), digest }],
        files: ["file", "link", "folder"].map(String::from).into_iter().zip(files).collect(),
    }
}

/// The head that this build gives the example's bundle, with a format and the hash of all else.
fn bundle(example: &Bench) -> Result<Value> {
    let (old, again) = (Bundle::open(&example.path("bundles/ends"))?, example.path("again"));
    let attachments = BTreeMap::from([("name".into(), b"bytes".into())]);
    Bundle::write(&again, old.listing(), &old.source(), &attachments)?;
    let shell = Shell::new()?;
    let head =
        cmd!(shell, "tar --extract --to-stdout --file {again} tidelock-bundle.json").read()?;
    Ok(serde_json::from_str(&head)?)
}

#[test]
fn the_encoding_is_that_of_its_number() {
    for (path, text) in pins().unwrap() {
        let pinned = std::fs::read_to_string(&path).unwrap_or_default();
        let changed = text.lines().zip(pinned.lines()).find(|(now, before)| now != before);
        assert!(
            text == pinned,
            "the encoding is no longer that of {}, and `cargo xtask sample` says what to do. \
             The first line that differs, now and before: {changed:?}",
            path.display(),
        );
    }
}

#[test]
fn a_released_format_is_not_renewed() {
    assert_eq!(Vec::from_iter(samples::formats()).last(), Some(&FORMAT));
    assert!((3..FORMAT).all(|format| require_unreleased(format).is_err()));
}
