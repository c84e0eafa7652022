//! What the importer refuses of manifests, and that no damage to them makes it panic.

use std::fs;

use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::json;
use tidelock_compose::{Imported, Options, Pull, STDIN};

const CHART: &str = include_str!("chart.yaml");
#[rustfmt::skip]
const SCRAPS: &[&str] = &[
    "", "~", "[]", "{}", "''", "0", "-1", "4294967295", "/", "../..", "$(", "$(POD)", "'{name}'", "data",
    "kv", "tools", "Always", "\u{fde0}", "\"\\0\"", "[[a]]", "{a: b}", "\n---\n", "&a", "*a", "hostPath:",
];

/// Every image is an empty one.
fn import(manifests: &str, without: &[&str]) -> Result<Imported, String> {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("blobs/sha256")).unwrap();
    for (name, document) in [
        ("oci-layout", json!({})),
        ("index.json", json!({ "manifests": [{ "digest": "sha256:one" }] })),
        ("blobs/sha256/one", json!({ "config": { "digest": "sha256:config" }, "layers": [] })),
        ("blobs/sha256/config", json!({ "os": "linux", "config": { "Cmd": ["main"] } })),
    ] {
        fs::write(folder.path().join(name), document.to_string()).unwrap();
    }
    let options = Options {
        files: vec![STDIN.into()],
        stdin: manifests.replace("mountPath: /work", "mountPath: /data"),
        out_directory: folder.path().into(),
        images: ["redis:7", "tools"].map(|name| (Some(name.into()), folder.path().into())).into(),
        without: without.iter().map(ToString::to_string).collect(),
        pull: Some(Pull::Never),
        ..Options::default()
    };
    tidelock_compose::import(&options).map_err(|error| error.to_string())
}

#[test]
fn what_a_scenario_cannot_express_is_refused_until_it_is_left_out() {
    for (old, new, part) in [
        ("port: 80, path", "scheme: HTTPS, port: 80, path", "web/web/readinessProbe.HTTPS"),
        ("port: 80, path", "host: far, port: 80, path", "web/web/readinessProbe.host"),
        ("emptyDir: {}", "hostPath: { path: /home }", "web/volumes/site"),
        (
            "configMap: { name: kv, defaultMode: 0755 }",
            "persistentVolumeClaim: { claimName: one }",
            "kv/volumes/scripts",
        ),
        ("data:\n  GREETING", "binaryData: { key: AA== }\ndata:\n  GREETING", "kv/volumes/scripts"),
        ("prepare\n          image: redis:7", "prepare\n          image: tools", "kv/prepare"),
        ("backoffLimit: 0", "completions: 2", "check/parallelism"),
        ("backoffLimit: 0", "activeDeadlineSeconds: 5", "check/activeDeadlineSeconds"),
        ("apiVersion: batch/v1", "apiVersion: batch.example/v1", "Job/check"),
    ] {
        let manifests = CHART.replace(old, new).replace("{ configMapRef: { name: kv } }, ", "");
        let error = import(&manifests, &[]).err().expect(part);
        assert!(error.contains(&format!("\n  {part}: ")), "{error}");
        let Imported { scenario, .. } = import(&manifests, &[part]).expect(part);
        assert!(
            scenario.contains(&format!("`{part}`")) && !scenario.contains("bind:"),
            "{scenario}"
        );
    }
}

#[test]
fn mistakes_and_unknown_keys_are_named() {
    for (old, new, said) in [
        ("key: password", "key: other", "Secret/kv has no key `other`"),
        ("optional: true", "optional: false", "no Secret `absent`"),
        ("c2VzYW1l", "sesame!", "not in base64"),
        ("replicas: 3", "replicas: many", "StatefulSet/kv: replicas"),
        ("status.podIP", "status.phase", "no field `status.phase`"),
    ] {
        let error = import(&CHART.replace(old, new), &[]).err().expect(said);
        assert!(error.contains(said), "{error}");
    }
    assert!(import(CHART, &["Job/typo"]).err().unwrap().contains("`Job/typo` names no part"));
    assert!(import("# nothing\n---\n", &[]).err().unwrap().contains("no Deployment"));
    let said = import(&CHART.replace("lifecycle:", "novelty:"), &[]).unwrap().omissions.join("\n");
    for text in ["`novelty` of web/web", "`ServiceAccount` of kv: this needs an API server"] {
        assert!(said.contains(text), "{said}");
    }
}

proptest! {
    #[test]
    fn damaged_manifests_cause_no_panic_and_bind_nothing(edits in prop::collection::vec((any::<Index>(), select(SCRAPS)), 1..3)) {
        let mut words = Vec::from_iter(CHART.split_inclusive([' ', '\n', ',']).map(String::from));
        let places = Vec::from_iter((0..words.len()).filter(|&place| words[place].len() > 2));
        for (place, scrap) in edits {
            let word = &mut words[*place.get(&places)];
            word.replace_range(..word.len() - 1, scrap);
        }
        if let Ok(Imported { scenario, .. }) = import(&words.concat(), &[]) {
            prop_assert!(!scenario.contains(" bind:") && !scenario.contains(" template:"));
        }
    }
}
