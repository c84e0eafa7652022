//! Placeholders, and the mistakes that can be made in files and DNS records.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::json;
use tidelock_protocol::world::World;
use tidelock_scenario::{Edition, Scenario, Variant, escape_placeholders};

use crate::{parse, plan, resolve, try_resolve};

fn with_argument(word: &str) -> String {
    let process = json!({ "path": "a", "args": [word] });
    format!(
        "general: {{ stop_time: 1s }}\nhosts: {{ db: {{ count: 3, processes: [{process}] }}, solo: {{ processes: [{process}] }} }}"
    )
}

fn arguments(text: &str, host: &str) -> Vec<String> {
    plan(resolve(text, 1).world(), host).processes[0].arguments[1..].into()
}

#[test]
fn placeholders_tell_of_a_host_and_its_peers() {
    for (word, expected) in [
        ("{name} {index} {index+1} {count} {address} {address6}", "db1 1 2 3 12.0.0.2 fd00::c00:2"),
        ("{address:solo} {address:db{index}} {count:solo}", "12.0.0.4 12.0.0.2 1"),
        ("{names:db} {addresses:db}", "db0,db1,db2 12.0.0.1,12.0.0.2,12.0.0.3"),
        (
            "{others:db:,:{name}=http://{address}:2380}",
            "db0=http://12.0.0.1:2380,db2=http://12.0.0.3:2380",
        ),
        (r"{each:db:\n:server.{index+1}}", "server.1\nserver.2\nserver.3"),
        ("-v {others:db:words:--peer {name}}", "-v --peer|db0|--peer|db2"),
        (
            r#"{"a":{b:{index}}} ${x} %{y} {} {1..2} {a,b} {print $1} {{z}}"#,
            r#"{"a":{b:1}} ${x} %{y} {} {1..2} {a,b} {print $1} {z}"#,
        ),
    ] {
        assert_eq!(arguments(&with_argument(word), "db1").join("|"), expected);
    }
    assert!(arguments(&with_argument("{others:solo:words:-p {name}}"), "solo").is_empty());
}

#[test]
fn arithmetic_is_computed() {
    for (word, expected) in [
        ("{index%2} {index*2} {index + 1} {index-3} {index/2}", "0 4 3 -1 1"),
        ("{9000+index*10} {2 * (index+1)} {count/2+1} {count-1}", "9020 6 2 2"),
        ("{(index+1)%count} {(index-3) % count} {address:db{(index+1)%count}}", "0 2 12.0.0.1"),
        ("{index%{count:db}} {index + {count:solo}} {index:03} {index+1:02d}", "2 3 002 03"),
        ("{each:db:,:{index*index}} {{index%2}} {{1+index}}", "0,1,4 {index%2} {1+index}"),
    ] {
        assert_eq!(arguments(&with_argument(word), "db2"), [expected]);
    }
}

#[test]
fn other_languages_keep_their_braces() {
    for word in [
        r#"{count++} {count+=1} {count[$1]++} {count = count + 1} {index($0, "a")} { count + 1 }"#,
        r#"{{index .Tags 0}} {{ index + 1 }} {{index $map "a"}} {{count | printf "%d"}} {{- 1 -}}"#,
        "${index%4} ${count:-1} $((index % 4)) {1..3} {2,3} { echo; } %{index}",
        r#"{"index": 1} {index: 1} {index:1} {index, count} {count/total:.2f} {each: 1,"#,
    ] {
        assert_eq!(arguments(&with_argument(word), "db2"), [word]);
    }
}

#[test]
fn a_string_of_arguments_is_not_split_within_a_placeholder() {
    for (text, expected) in [
        ("-v {others:db:words:--join {name}} last", "-v|--join|db0|--join|db2|last"),
        ("'{others:db:words:--join {name}}' {index + 1}", "--join|db0|--join|db2|2"),
        ("--all={each:db: :{name}} {a: b} {print $1}", "--all=db0 db1 db2|{a:|b}|{print|$1}"),
    ] {
        let scenario = with_argument("HERE").replace(r#"["HERE"]"#, &json!(text).to_string());
        assert_eq!(arguments(&scenario, "db1").join("|"), expected);
    }
}

#[test]
fn an_unknown_placeholder_is_an_error() {
    for (word, expected) in [
        ("--id {indx}", "did you mean `index`?"),
        ("echo {peers}", "double the braces: `{{peers}}`"),
        ("{db.address}", "unknown placeholder"),
        ("{addresses}", "{addresses:GROUP}"),
        ("{each:db}", "{each:GROUP:SEPARATOR:TEXT}"),
        ("{names:dbs}", "unknown host `dbs`"),
        ("{index%0}", "divides by zero"),
        ("{index**2}", "can't compute `{index**2}`"),
        ("{index << 1}", "double the braces: `{{index << 1}}`"),
        ("{index+port}", "may have only `index`, `count`"),
        ("{index*1.5}", "whole numbers"),
        ("{(index+1}", "can't compute"),
        ("{index+99999999999999999999}", "too large"),
        ("{address+1}", "unknown placeholder"),
        ("{others:db:words:--join", "`{others:db:words:--join` is not closed"),
        ("{each:db:,:\n{name}}", "is not closed"),
        ("{each:db:,:{current_address}}", "can't be in another placeholder"),
        ("{address:db}", "`db` is a group"),
    ] {
        let error = try_resolve(&with_argument(word), 1).err().expect(word).to_string();
        assert!(error.contains(expected) && error.contains("test.yaml:2"), "{error}");
    }
}

#[test]
fn mistakes_in_files_and_records_are_named() {
    for (extra, expected) in [
        ("host_option_defaults: { files: { a: {} } }", "exactly one source"),
        ("host_option_defaults: { files: { /proc/a: { text: a } } }", "no file can be put"),
        (
            "host_option_defaults: { files: { /scenario/run: { type: tmpfs } } }",
            "no file can be put",
        ),
        (
            "host_option_defaults: { files: { '/scenario/run/hosts/{name}': { text: a } } }",
            "no file can be put",
        ),
        ("host_option_defaults: { files: { a/../b: { text: a } } }", "no file can be put"),
        ("host_option_defaults: { files: { a: { template: none } } }", "can't read the template"),
        ("host_option_defaults: { files: { a: { text: '{port}' } } }", "unknown placeholder"),
        ("host_option_defaults: { files: { a: { text: a, mode: 99 } } }", "is not a mode"),
        (
            "host_option_defaults: { files: { a: { text: '{current_address}' } } }",
            "is only for `args`",
        ),
        ("host_option_defaults: { aliases: ['a b'] }", "no DNS name"),
        ("dns: { records: [{ name: a, type: SRV, value: 80 db0 }] }", "PRIORITY WEIGHT PORT"),
        ("dns: { records: [{ name: a, type: A, value: '{address}' }] }", "add `hosts`"),
    ] {
        let error = try_resolve(&format!("{}\n{extra}", with_argument("")), 1).err().expect(extra);
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn hosts_that_a_variant_keeps_are_still_told_of_those_that_it_leaves_out() {
    let defaults = "host_option_defaults: { environment: { N: '{count}' }, hostname: 'h{index}{name}', \
        files: { conf: { text: '{others:db:,:{address}} {{kept}}' } } }";
    let text = format!(
        "{}\n{defaults}",
        with_argument("{names:db} {index} {{x}} {index%count} {current_address}")
    );
    let text = text.replace("count: 3", "count: 12");
    let scenario = parse(&text).unwrap();
    let mut variant = Variant::whole(&scenario, 1).unwrap();
    variant.hosts.remove(5);
    let (whole, smaller) = (resolve(&text, 1), resolve(&variant.text(), 1));
    for host in ["db0", "db2", "db11", "solo"] {
        let address = |world: World<'_>| world.ipv4(world.resolve(host).unwrap());
        assert_eq!(address(whole.world()), address(smaller.world()));
        assert_eq!(plan(whole.world(), host), plan(smaller.world(), host), "{}", variant.text());
    }
}

proptest::proptest! {
    #[test]
    fn any_text_can_be_escaped(word in r"(\{|\}|\$|:|\.|a|name|db|each|\{each:db:|index|count|%|1|\(| |é|\n){0,14}") {
        assert_eq!(arguments(&with_argument(&escape_placeholders(&word)), "db0"), [word.as_str()]);
        let _may_be_refused = try_resolve(&with_argument(&word), 1);
    }
}

#[test]
fn a_stored_run_and_its_variants_keep_the_braces_of_their_time() {
    let kept = "{index * 2} {count/1.5} {{index%2}} {count+1} {name+1} {index:03} {each:db:,";
    let args = format!("'{kept}' {{index+7}} {{each:db:,:-p {{name}}}} {{names:db}}");
    let process = json!({ "path": "a", "args": args.replace("db:,'", "db:,\n'") });
    let text = format!(
        "general: {{ stop_time: 1s }}\nhosts: {{ db: {{ count: 2, processes: [{process}] }} }}"
    );
    let path = Path::new("/real/folder/test.yaml");
    let stored = Scenario::parse_as(Edition::UntilFormat9, &text, path, &BTreeMap::new()).unwrap();
    let whole = Variant::whole(&stored, 1).unwrap();
    let mut part = whole.clone();
    part.hosts.remove(0);
    for variant in [whole, part] {
        let expected = [&format!("{kept}\n"), "8", "{each:db:,:-p", "db1}", "db0,db1"];
        assert_eq!(arguments(&variant.text(), "db1"), expected);
    }
}
