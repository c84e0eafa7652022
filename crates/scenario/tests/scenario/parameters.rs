//! A scenario with parameters means what it would with their values written in.

use std::fs;

use tidelock_scenario::{Found, Scenario, Setting, Variant};

use super::{parse, plan, resolve};

fn load(text: &str, settings: &[&str]) -> Result<Scenario, String> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("s.yaml"), text).unwrap();
    fs::write(folder.path().join("node.conf"), "name={name} fanout={fanout}\n").unwrap();
    let settings: Vec<Setting> = settings.iter().map(|text| text.parse().unwrap()).collect();
    Scenario::load_with(&folder.path().join("s.yaml"), &settings).map_err(|error| error.to_string())
}

fn table(scenario: &Scenario) -> Vec<u8> {
    scenario.resolve(7, |_| Found::File { executable: true }).unwrap().table
}

const NETWORK: &str = "
general: { stop_time: {length}s }
parameters: { peers: 4, length: 30, slowest: 80ms, exits: true, fanout: 3 }
hosts:
  peer:
    count: {peers}
    latency: 5ms..{slowest}   # not {length}
    files: { node.conf: { template: node.conf } }
    processes: [{ path: /node, args: [--peers, {peers}, '{index%{peers}}', '${peers}', '{{peers}}'], may_exit: {exits} }]
faults:
  - { do: crash, at: 1s..{length}s, hosts: peer, pick: 2 }
";

#[test]
fn parameters_stand_for_any_value_and_in_templates() {
    let by_hand = "
general: { stop_time: 40s }
hosts:
  peer:
    count: 6
    latency: 5ms..80ms
    files: { node.conf: { text: \"name={name} fanout=9\\n\" } }
    processes: [{ path: /node, args: [--peers, 6, '{index%6}', '${peers}', '{{peers}}'], may_exit: true }]
faults:
  - { do: crash, at: 1s..40s, hosts: peer, pick: 2 }
";
    let set = load(NETWORK, &["peers=6", "length=40", "fanout=9"]).unwrap();
    assert!(table(&set) == resolve(by_hand, 7).table);
    let stored = Scenario::parse(set.text(), &set.absolute_path(), set.side_files()).unwrap();
    assert!(table(&stored) == table(&set));
    let written_out = Variant::whole(&set, 7).unwrap().text();
    assert!(table(&parse(&written_out).unwrap()) == table(&set));
    assert_eq!(load(NETWORK, &["peers=4"]).unwrap().text(), NETWORK);
}

#[test]
fn no_value_changes_the_structure_of_the_yaml() {
    let text = "
parameters:
  word: x
general: { stop_time: 1s }
hosts:
  a:
    processes:
      - path: /a
        args: [{word}, '{word}', \"{word}\", <{word}>]
        environment:
          PLAIN: {word}
          BLOCK: |-
            <{word}>
";
    let values =
        ["a, b", "it's", r#"say "\n""#, "k: v # c", "", "[", "*x", "null", "0755", "é", "-", " a"];
    for value in values {
        let scenario =
            load(text, &[&format!("word={value}")]).unwrap_or_else(|error| panic!("{error}"));
        let resolved = scenario.resolve(1, |_| Found::File { executable: true }).unwrap();
        let process = plan(resolved.world(), "a").processes.remove(0);
        assert_eq!(process.arguments[1..], [value, value, value, &format!("<{value}>")]);
        for variable in [format!("PLAIN={value}"), format!("BLOCK=<{value}>")] {
            assert!(process.environment.contains(&variable), "{:?}", process.environment);
        }
    }
}

#[test]
fn a_mistake_with_parameters_is_named() {
    let with = |parameters: &str| {
        format!(
            "parameters: {parameters}\ngeneral:\n  stop_time: {{t}}\nhosts: {{ a: {{}} }}\n# {{u}}\n"
        )
    };
    let cases: [(&str, &[&str], &str); 11] = [
        ("{ t: 1s, u: 2 }", &[], "s.yaml:1: nothing uses the parameter `u`"),
        ("{ t: 1s }", &["tt=2"], "has no parameter `tt`\nhelp: "),
        ("{ t: 1s }", &["t=2", "t=3"], "`t` is set twice"),
        ("{ t: 1s }", &["t=soon"], "s.yaml:3: `soon` is not a time"),
        ("{ t: 1s }", &["t=1\n2"], "has a line break"),
        ("{ t: [1s] }", &[], "this is no parameter"),
        ("{ t: 1s, T: 2 }", &[], "`T` can't be a parameter's name"),
        ("{ t: 1s, name: 2 }", &[], "`{name}` is a placeholder already"),
        ("{ t: '{u}', u: 1s }", &[], "can't use the parameter `u`"),
        ("\n  t:\n", &[], "`t` has no value"),
        ("{ u: 1s }", &[], "unknown parameter `t`"),
    ];
    for (parameters, settings, expected) in cases {
        let error = load(&with(parameters), settings).err().expect(parameters);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn broken_yaml_is_named_with_a_setting_as_it_is_without() {
    let text = "parameters:\n\tt: 1s\ngeneral: { stop_time: {t} }\nhosts: { a: {} }\n";
    for settings in [&[][..], &["t=2s"]] {
        let error = load(text, settings).err().unwrap();
        assert!(error.contains("s.yaml:2: ") && !error.contains("no parameter"), "{error}");
    }
}
