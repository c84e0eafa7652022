//! Keys of earlier releases: refused in a user's file, and migrated in a stored text.

use tidelock_protocol::HostId;
use tidelock_scenario::{Scenario, Variant, json_schema, with_driver};

use crate::{parse, plan, resolve};

fn with_host(keys: &str) -> String {
    format!("general: {{ stop_time: 1s }}\nhosts:\n  db: {{ {keys} }}\n")
}

fn load(text: &str) -> Result<Scenario, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("s.yaml");
    std::fs::write(&path, text).unwrap();
    Scenario::load(&path).map_err(|error| error.to_string())
}

#[track_caller]
fn refusal(text: &str) -> String {
    load(text).err().expect("it is refused")
}

#[test]
fn the_replacement_that_an_error_gives_is_what_a_stored_text_means() {
    for old in [
        "may_crash: ['*']",
        "may_crash: [sh, 'null', 'a: b']",
        "harmless_reports: [\"KeyError: 'colour'\", 'no \\ such']",
    ] {
        for keys in [old.to_owned(), format!("host_options: {{ {old} }}")] {
            let stored = with_host(&keys);
            let error = refusal(&stored);
            assert!(error.contains("s.yaml:3: `") && error.contains("is gone"), "{error}");
            let (_, advice) = error.split_once("help: write `").expect(&error);
            let edited = stored.replace(old, advice.strip_suffix("` in its place").unwrap());

            let (before, now) = (parse(&stored).unwrap(), load(&edited).unwrap());
            assert!(before.is_same_test_as(&now), "{edited}");
            let plans = [&stored, &edited].map(|text| plan(resolve(text, 1).world(), "db"));
            assert_eq!(plans[0], plans[1]);
        }
    }
}

#[test]
fn each_place_and_each_key_is_refused() {
    let beside = refusal(&with_host("allow: [{ exit: 3 }], may_crash: [sh]"));
    assert!(beside.ends_with("add to the `allow` beside it: { program: sh, crash: true }"));
    assert!(refusal(&with_host("may_crash: []")).ends_with("help: delete it"));
    let defaults = with_host("") + "host_option_defaults: { harmless_reports: [oops] }";
    assert!(refusal(&defaults).contains("`allow: [{ report: \"oops\" }]`"));
    let driven = with_driver(&defaults, "s.yaml".as_ref(), serde_json::json!({ "path": "sh" }));
    assert!(driven.unwrap_err().to_string().contains("`harmless_reports` is gone"));
    for idle in [
        with_host("").replace("1s", "1s, jobs: { db: 1 }"),
        with_host("") + "written_from: { a: 1 }",
    ] {
        assert!(refusal(&idle).ends_with("delete it: it has no effect"), "{idle}");
        assert!(parse(&idle).unwrap().is_same_test_as(&parse(&with_host("")).unwrap()));
    }
}

#[test]
fn a_stored_text_keeps_the_names_in_its_verdict_and_is_written_out_without_the_keys() {
    let keys = "harmless_reports: [oops], may_crash: [sh, /bin/sh], allow: [{ exit: 3 }]";
    let stored = parse(&with_host(keys)).unwrap();
    assert_eq!(
        Vec::from_iter(stored.allowances(HostId(0)).into_iter().map(|entry| entry.name)),
        [
            "{ exit: 3 } in `allow` of db",
            "\"sh\" in `may_crash` of db",
            "\"/bin/sh\" in `may_crash` of db",
            "\"oops\" in `harmless_reports` of db"
        ]
    );
    let written = load(&Variant::whole(&stored, 1).unwrap().text()).unwrap();
    assert_eq!(written.allowances(HostId(0)).len(), 4);
}

#[test]
fn nobody_is_offered_them() {
    assert!(!refusal(&with_host("may_crahs: [sh]")).contains("may_crash"));
    assert!(!json_schema().to_string().contains("may_crash"));
}

#[test]
fn leave_to_crash_takes_no_condition_but_the_program() {
    for (entry, problem) in [
        ("crash: false", "allows nothing"),
        ("crash: true, exit: 1", "exactly one thing"),
        ("crash: true, says: oops", "only with `program`"),
        ("crash: true, after: disk_error", "only with `program`"),
    ] {
        assert!(
            refusal(&with_host(&format!("allow: [{{ {entry} }}]"))).contains(problem),
            "{entry}"
        );
    }
}
