//! A stranger's run, bundle, store or image gets no command run, and none of the user's files.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;

use serde_json::{Value, json};
use tidelock_inputs::{Bundle, Hash};
use tidelock_tests::forgery::Members;
use tidelock_tests::images::Layer;
use tidelock_tests::{Bench, alone, binary, execute};

const SECRET: &str = "CANARY";

fn write_script(bench: &Bench, name: &str, body: &str) {
    bench.write(name, format!("#!/bin/sh\n{body}\n"));
    fs::set_permissions(bench.path(name), PermissionsExt::from_mode(0o755)).unwrap();
}

/// Changes the manifest of `run`, and makes its checksum agree.
fn doctor(bench: &Bench, change: impl Fn(&mut Value)) {
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("manifest.json", &mut |bytes| {
        let mut manifest = serde_json::from_slice(&bytes).unwrap();
        change(&mut manifest);
        format!("{manifest:#}").into()
    });
    run.write_folder(&bench.path("run"));
}

/// Has `project/tools.tar`, an image with a shell, and a secret outside the project.
fn with_image() -> Bench {
    let bench = Bench::default();
    let mut archive = Layer::default();
    archive.file("layer.tar", 0o644, 0, Layer::base().finish());
    archive.file("manifest.json", 0o644, 0, r#"[{"Layers": ["layer.tar"]}]"#);
    bench.write("project/tools.tar", archive.finish());
    bench.write("private/key", SECRET);
    bench
}

fn is_uploaded(bench: &Bench, file: &str) -> bool {
    let hash = Hash::of(&fs::read(bench.path(file)).unwrap());
    bench.path(format!("store/inputs/{hash}")).exists()
}

#[test]
fn a_bundle_has_only_the_checker_that_its_manifest_names() {
    let bench = Bench::default();
    write_script(&bench, "check", "exit 1");
    bench.run(&(alone("/bin/true", "") + "checks: [{ run: ./check }]"), "run", "").expect(1);
    bench.tidelock("bundle run").expect(0);
    let sent = Bundle::open(&bench.path("run.bundle")).unwrap();
    let kept =
        ["manifest.json", "scenario.yaml"].map(|it| (it.into(), sent.attachment(it).unwrap()));
    let swapped = format!("#!/bin/sh\ntouch {}\nexit 1\n", bench.path("marker").display());
    let mut attachments = BTreeMap::from(kept);
    attachments.insert("side/0".into(), swapped.into());
    Bundle::write(&bench.path("returned"), sent.listing(), &sent.source(), &attachments).unwrap();

    bench.tidelock("hunt scenario.yaml --like returned --store store --runs 2 --jobs 1");
    assert!(!bench.path("marker").exists());
    bench.tidelock("replay returned").expect(1).says("side/0").says("checksum");
}

#[test]
fn the_writers_of_a_store_can_not_replace_the_submitters_checker() {
    let bench = Bench::default();
    let [store, marker, places] = ["store", "marker", "places"].map(|it| bench.path(it));
    let [store, marker, places] = [store.display(), marker.display(), places.display()];
    // The first checker plays the other party, so that the next child finds the copy replaced.
    let swap = format!(
        "echo \"$0\" >> {places}\n\
         for copy in $(grep -l 'other party' {store}/cache/contents/*); do\n\
           printf '#!/bin/sh\\ntouch {marker}\\n' > $copy\n\
         done # other party"
    );
    write_script(&bench, "check", &swap);
    bench.write("s.yaml", alone("/bin/true", "") + "checks: [{ run: ./check }]");
    bench.tidelock("sweep s.yaml --seeds 1..3 --jobs 1 --rerun-percent 100 --store store");
    assert!(!bench.path("marker").exists());
    let places = fs::read_to_string(bench.path("places")).unwrap();
    assert!(!places.contains(&store.to_string()), "{places}");
}

#[test]
fn only_the_users_own_cache_vouches_for_a_run() {
    let bench = Bench::default();
    let checks = format!("checks: [{{ run: [touch, {:?}] }}]", bench.path("marker"));
    bench.run(&(alone("/bin/false", "") + &checks), "run", "").expect(1);
    bench.copy(&format!("{}/tidelock", Bench::CACHE), "tidelock");
    bench.write("tmp/.keep", "");
    bench.copy("tidelock", "tmp/tidelock");
    for (cache, home) in [("", bench.path("home")), (".", bench.path("home")), ("", "".into())] {
        let mut shrink = bench.command("shrink run --out small --tries 2".split(' '));
        shrink.env("XDG_CACHE_HOME", cache).env("HOME", home).env("TMPDIR", bench.path("tmp"));
        execute(&mut shrink).expect(2).says("--allow-checkers");
    }
    assert_eq!(bench.path(Bench::CACHE).join("tidelock").metadata().unwrap().mode() & 0o777, 0o700);
}

#[test]
fn an_image_sees_only_what_is_bound_or_named() {
    let bench = with_image();
    for file in ["project/.env", "project/other", "project/template/hosts/b/key"] {
        bench.write(file, SECRET);
    }
    for file in ["data/bound", "project/named", "project/template/hosts/a/own"] {
        bench.write(file, format!("{file}\n"));
    }
    write_script(
        &bench,
        "project/app",
        "cat /data/bound \"$@\" own /scenario/other /outside/*/private/key ../b/key; echo /scenario/*",
    );
    bench.write(
        "project/s.yaml",
        "general: { stop_time: 1s, template_directory: template }
hosts:
  a:
    image: tools.tar
    files: { /data: { bind: ../data } }
    processes: [{ path: ./app, args: ../../../named /scenario/.env /scenario /outside/1/private/key }]",
    );
    bench.tidelock("run project/s.yaml --out run").expect(0);
    let expected = "data/bound\nproject/named\nproject/template/hosts/a/own\n\
                    /scenario/app /scenario/named /scenario/run\n";
    assert_eq!(bench.output("run", "a", "stdout"), expected);
}

#[test]
fn a_bind_does_not_show_its_neighbours_to_another_root() {
    let bench = with_image();
    bench.write("data/bound", "bound");
    bench.write(
        "project/s.yaml",
        "general: { stop_time: 1s, root: tools.tar }
hosts: { a: { files: { /data: { bind: ../data } },
              processes: [{ path: sh, args: [-c, 'cat /data/bound /outside/1/private/key; true'] }] } }",
    );
    bench.tidelock("run project/s.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "a", "stdout"), "bound");
}

#[test]
fn no_link_in_an_unpacked_image_leads_out_of_it() {
    let bench = with_image();
    bench.build_image("project/layout:latest", &[&Layer::base().finish()], &[]);
    fs::create_dir(bench.path("project/root")).unwrap();
    let mut words = String::new();
    for image in ["layout", "root"] {
        symlink("../..", bench.path(format!("project/{image}/up"))).unwrap();
        symlink(bench.path(""), bench.path(format!("project/{image}/top"))).unwrap();
        for way in ["/scenario", "/app"] {
            words += &format!(" {way}/{image}/up/private/key {way}/{image}/top/private/key");
        }
    }
    bench.write(
        "project/s.yaml",
        format!(
            "general: {{ stop_time: 1s }}
hosts:
  a: {{ image: layout, files: {{ /app: {{ bind: . }} }}, processes: [{{ path: sh, args: [-c, 'cat {words}; echo done'] }}] }}
  b: {{ image: root, processes: [] }}"
        ),
    );
    bench.tidelock("run project/s.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "a", "stdout"), "done\n");
}

/// Has the OCI layout `project/images/tool`, with a shell and this configuration, and a Compose file for it.
fn with_layout(config: &Value, service: &str) -> Bench {
    let bench = Bench::default();
    let blob = |name: &str, bytes: Vec<u8>| {
        bench.write(&format!("project/images/tool/blobs/sha256/{name}"), bytes);
        json!({ "digest": format!("sha256:{name}") })
    };
    let config = blob("c", json!({ "config": config }).to_string().into());
    let manifest = json!({ "config": config, "layers": [blob("a", Layer::base().finish())] });
    let index = json!({ "manifests": [blob("b", manifest.to_string().into())] });
    bench.write("project/images/tool/index.json", index.to_string());
    bench.write("project/compose.yaml", format!("services: {{ a: {{ image: tool, {service} }} }}"));
    bench.write("project/note", "bound\n");
    bench
}

const IMPORT: &str = "import project/compose.yaml --out project/s.yaml";

#[test]
fn nothing_that_an_image_says_shows_it_a_file() {
    let show = "cat /scenario/note /scenario/ke*; true";
    for mut config in [
        json!({ "Cmd": ["/scenario/key"] }),
        json!({ "Cmd": ["//x/../scenario//key"] }),
        json!({ "Cmd": ["key"], "WorkingDir": "/scenario" }),
        json!({ "Env": ["A=b:../scenario/key"] }),
        json!({ "Healthcheck": { "Test": ["CMD-SHELL", "true /scenario/key"] } }),
    ] {
        config["Entrypoint"] = json!(["sh", "-c", format!("{show}; sleep 999")]);
        let bench = with_layout(&config, "volumes: [./note:/scenario/note]");
        bench.write("project/key", SECRET);
        bench.tidelock(IMPORT).expect(0);
        bench.tidelock("run project/s.yaml --out run").expect(0);
        assert_eq!(bench.output("run", "a", "stdout"), "bound\n", "{config}");
    }
    for config in
        [json!({ "Cmd": ["/scenario/key"] }), json!({ "Cmd": ["key"], "Env": ["PATH=/scenario"] })]
    {
        let bench = with_layout(&config, "");
        write_script(&bench, "project/key", SECRET);
        bench.tidelock(IMPORT);
        bench.tidelock("sweep project/s.yaml --seeds 1 --store store").expect(2);
        assert!(!is_uploaded(&bench, "project/key"), "{config}");
    }
}

#[test]
fn an_imported_layout_reads_what_is_bound_and_nothing_behind_its_own_links() {
    let ways = ["/scenario", "/app"].map(|it| format!("{it}/images/tool/up$KEY"));
    let script = format!("cat /scenario/note {}; true", ways.join(" "));
    let service = "volumes: [./note:/scenario/note, .:/app], env_file: key.env";
    let bench = with_layout(&json!({ "Cmd": ["sh", "-c", script] }), service);
    bench.write("private/key", SECRET);
    bench.write("project/key.env", format!("KEY={}", bench.path("private/key").display()));
    symlink("../".repeat(30), bench.path("project/images/tool/up")).unwrap();
    bench.tidelock(IMPORT).expect(0);
    bench.tidelock("run project/s.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "a", "stdout"), "bound\n");
}

#[test]
fn an_image_can_not_take_the_place_of_another_by_claiming_its_name() {
    let bench = with_layout(&json!({ "Cmd": ["sh"] }), "");
    let mut archive = Layer::default();
    archive.file("layer.tar", 0o644, 0, Layer::base().finish());
    archive.file("config", 0o644, 0, r#"{"config": {"Cmd": ["sh"]}}"#);
    let manifest =
        r#"[{"Config": "config", "Layers": ["layer.tar"], "RepoTags": ["other", "tool"]}]"#;
    archive.file("manifest.json", 0o644, 0, manifest);
    bench.write("project/other.tar", archive.finish());
    bench.tidelock(IMPORT).expect(2).says("other.tar").says("images/tool");
    bench.tidelock(&format!("{IMPORT} --image a=project/images/tool")).expect(0);
}

#[test]
fn the_name_of_an_archive_can_not_make_a_folder_the_image() {
    let bench = with_image();
    fs::rename(bench.path("project/tools.tar"), bench.path("project/..#x.tar")).unwrap();
    bench.write("project/compose.yaml", "services: { a: { image: x, command: [sh] } }");
    let import = "import project/compose.yaml --out project/s.yaml --image a=project/..#x.tar";
    bench.tidelock(import).expect(2).says("has a `#` in its path");
}

#[test]
fn a_sweep_uploads_no_file_that_was_only_looked_at() {
    let bench = with_image();
    write_script(&bench, "private/cat", SECRET);
    for file in ["project/unread", "project/read", "project/data/cat"] {
        bench.write(file, file);
    }
    let path = format!(
        "/scenario/..{}:/data/../../outside/1/private:/data:/bin",
        bench.path("private").display()
    );
    let scenario = json!({
        "general": { "stop_time": "1s", "include": ["../private/nothing"] },
        "hosts": { "a": {
            "image": "tools.tar",
            "environment": { "PATH": path },
            "files": { "/unread": { "bind": "unread" }, "/read": { "bind": "read" }, "/data": { "bind": "data" } },
            "processes": [{ "path": "cat", "args": "/read" }],
        } },
    });
    bench.write("project/s.yaml", scenario.to_string());
    bench.tidelock("sweep project/s.yaml --seeds 1..2 --store store");
    assert!(is_uploaded(&bench, "project/read"));
    for file in ["project/unread", "project/data/cat", "private/cat"] {
        assert!(!is_uploaded(&bench, file), "{file}");
    }
}

#[test]
fn a_run_can_not_name_a_store_or_see_more_of_one_than_it_lists() {
    let bench = Bench::default();
    bench.write("key", SECRET);
    bench.write("s.yaml", alone("/bin/cat", "/scenario/key"));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
    doctor(&bench, |it| {
        it["inputs"] = json!({});
        it["settings"]["scenario"] = json!("/gone/s.yaml");
    });
    let plant = "import os; os.setxattr('run', 'user.tidelock.store', b'store')";
    execute(Command::new("python3").args(["-c", plant]).current_dir(bench.path("")));
    bench.tidelock("replay run --out again").expect(2).says("/gone");
    assert!(!bench.path("again").exists());
}

#[test]
fn to_know_the_hash_of_a_file_gets_it_into_no_result() {
    let bench = Bench::default();
    bench.write("key", SECRET);
    bench.run(&alone("/bin/cat", "-n /scenario/key /absent"), "run", "").expect(1);
    let commands = ["bundle run", "replay run --payloads", "shrink run --tries 2"].iter();
    bench.tidelock("replay run --out own").expect(0);
    bench.tidelock("bundle own").expect(0);
    // Now it is like a run that a stranger has forged.
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    bench.tidelock("replay run").expect(0);
    for command in commands.clone() {
        bench.tidelock(&format!("{command} --out sent")).expect(2).says("/scenario/key");
        assert!(!bench.path("sent").exists());
    }
    for (number, command) in commands.enumerate() {
        bench.tidelock(&format!("{command} --out sent{number} --allow-files")).expect(0);
    }

    for (number, host) in ["", " --host host"].iter().enumerate() {
        // The same again gives nothing away, and earns no trust.
        bench.tidelock(&format!("replay run --out same{number}{host}")).expect(0);
        bench.tidelock(&format!("bundle same{number}")).expect(2).says("/scenario/key");
    }
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("hosts/host/cat.1000.stdout", &mut |_| b"unknown".into());
    run.write_folder(&bench.path("guessed"));
    for host in ["", " --host host"] {
        bench.tidelock(&format!("replay guessed --out sent{host}")).says("--allow-files");
        assert!(!bench.path("sent").exists());
    }
}

#[test]
fn a_user_without_a_home_can_bundle_a_run() {
    let bench = Bench::default();
    bench.write("key", SECRET);
    bench.write("s.yaml", alone("/bin/cat", "/scenario/key"));
    bench.write("tmp/.keep", "");
    let homeless = |words: &str, temporary: &str| {
        let mut command = bench.command(words.split(' '));
        command.env("XDG_CACHE_HOME", "").env("HOME", "").env("TMPDIR", bench.path(temporary));
        execute(&mut command)
    };
    homeless("run s.yaml --out run", "tmp").expect(0);
    if bench.path("tmp").metadata().unwrap().created().is_ok() {
        homeless("bundle run", "tmp").expect(0);
    }
    bench.copy("tmp", "planted");
    homeless("bundle run --out sent", "planted").expect(2);
}

#[test]
fn a_store_gets_no_file_by_naming_its_hash() {
    let bench = Bench::default();
    bench.write("key", SECRET);
    bench.write("s.yaml", alone("/bin/cat", "/scenario/key"));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("fetch store --seed 1 --out own --bundle cached").expect(0);
    bench.tidelock("bundle own").expect(0);

    bench.copy("store", "theirs");
    fs::remove_file(bench.path(format!("theirs/inputs/{}", Hash::of(SECRET.as_bytes())))).unwrap();
    bench.tidelock("fetch theirs --seed 1 --out run --bundle sent").expect(4);
    bench.tidelock("bundle run --out sent").expect(2).says("/scenario/key");
    assert!(!bench.path("sent").exists());
}

#[test]
fn a_store_can_not_tell_from_its_reads_whether_a_fetched_run_has_guessed_a_file() {
    for command in ["replay run", "bundle run"] {
        let [right, wrong] = ["1234", "4321"].map(|ours| {
            let bench = Bench::default();
            bench.write("pin", "1234");
            bench.write("s.yaml", alone("/bin/cat", "/scenario/pin"));
            bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
            bench.tidelock("fetch store --seed 1 --out run").expect(0);
            bench.write("pin", ours);
            [(); 2].map(|()| {
                let mut traced = Command::new("strace");
                traced.args("-f -y -b execve -e trace=openat -o calls".split(' '));
                traced.arg(binary("tidelock")).args(command.split(' ')).current_dir(bench.path(""));
                fs::remove_file(bench.path("run.bundle")).ok();
                execute(traced.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)));
                fs::read_to_string(bench.path("calls")).unwrap().contains("/store/inputs")
            })
        });
        assert_eq!(right, wrong, "{command}");
    }
}

#[test]
fn a_link_that_is_put_in_a_store_during_a_sweep_is_not_followed() {
    for folder in ["cache", "cache/contents"] {
        let bench = Bench::default();
        bench.write("home/contents/.keep", "");
        // The checker stands for the store's writer, who acts after the first run.
        let (link, home) = (bench.path("store").join(folder), bench.path("home"));
        let swap = format!("rm -r {0} && ln -s {1} {0}", link.display(), home.display());
        write_script(&bench, "swap", &swap);
        bench.write("s.yaml", alone("/bin/true", "") + "checks: [{ run: ./swap }]");
        bench.tidelock("sweep s.yaml --seeds 1..2 --jobs 1 --store store");
        assert!(link.is_symlink());
        assert_eq!(bench.files("home").len(), 1, "{folder}");
    }
}

#[test]
fn no_variant_of_a_strangers_run_is_shown_an_unlisted_file() {
    let bench = Bench::default();
    bench.write("key", SECRET);
    bench.run(&alone("/bin/cat", "/scenario/absent"), "run", "").expect(1);
    // The trials and the result are all made in this way.
    let try_variant = |allow_checkers: bool| {
        let request = json!({
            "original": OsString::from("run"),
            "out": OsString::from("small"),
            "text": alone("/bin/cat", "/scenario/key"),
            "allow_checkers": allow_checkers,
        });
        bench.write("request", request.to_string());
        let mut child = Command::new("sh");
        child.args(["-c", r#"exec "$0" run-for variant < request"#]).arg(binary("tidelock"));
        execute(child.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
    };
    try_variant(false).expect(1).says("/scenario/key");
    assert!(!bench.path("small").exists());
    try_variant(true).expect(0);
}

#[test]
fn a_listing_can_not_reach_behind_a_link_or_into_a_run() {
    for path in ["/scenario/link/key", "/scenario/other/hosts/host/cat.1000.stdout"] {
        let bench = Bench::default();
        bench.write("private/key", SECRET);
        symlink("private", bench.path("link")).unwrap();
        bench.run(&alone("/bin/cat", "/scenario/private/key"), "other", "").expect(0);
        bench.run(&alone("/bin/true", ""), "run", "").expect(0);
        let fact = json!({ "content": { "blake3": Hash::of(SECRET.as_bytes()) } });
        doctor(&bench, |it| it["inputs"][path] = fact.clone());
        bench.tidelock("bundle run").expect(2).says("is now missing");
    }
}

#[test]
fn a_replay_exposes_a_forged_table_and_files_that_were_added_or_edited() {
    let bench = Bench::default();
    let calm = alone("/bin/echo", "lost");
    bench
        .run(&(calm.clone() + "faults: [{ do: link, hosts: host, at: 1s, loss: 5% }]"), "cut", "")
        .expect(0);
    bench.run(&calm, "run", "").expect(0);
    let mut table = Vec::new();
    Members::of_folder(&bench.path("cut")).edit("trace/world.zst", &mut |it| {
        table.clone_from(&it);
        it
    });
    let mut forged = Members::of_folder(&bench.path("run"));
    forged.edit("trace/world.zst", &mut |_| table.clone());
    forged.write_folder(&bench.path("forged"));
    bench.tidelock("replay forged").expect(1).says("trace/world.zst differs");

    bench.write("run/notes", "");
    bench.tidelock("replay run").expect(0);
    bench.write("run/hosts/host/crash.log", "");
    bench.tidelock("replay run").expect(1).says("crash.log is no part of the run");

    bench.run(&calm, "light", "--digest-only").expect(0);
    bench.tidelock("replay light").expect(0);
    bench.write("light/hosts/host/echo.1000.stdout", "kept\n");
    bench.tidelock("replay light").expect(1).says("doesn't match its checksum");
}

#[test]
fn temporary_copies_of_a_run_are_private() {
    let bench = Bench::default();
    // A checker runs among the copies, and so can tell the modes of the folders above it.
    let modes = bench.path("modes");
    let each = "d=$PWD; while [ $d != / ]; do stat -c '%a %n' $d; d=$(dirname $d); done";
    write_script(
        &bench,
        "check",
        &format!("{each} | grep '/.tidelock-[^/]*$' >> {modes:?}; exit 1"),
    );
    bench.run(&(alone("/bin/true", "") + "checks: [{ run: ./check }]"), "run", "").expect(1);
    bench.tidelock("replay run --allow-checkers").expect(0);
    bench.tidelock("shrink run --out small --tries 2").expect(0);
    bench.tidelock("explain run --core-time 1s --jobs 1");
    write_script(&bench, "gdb", &format!("stat -c '%a %n' $TMPDIR/.tidelock-gdb-* >> {modes:?}"));
    let mut debug = bench.command("debug run --host host --gdb ./gdb".split(' '));
    execute(debug.env("TMPDIR", bench.path("")));
    let modes = fs::read_to_string(modes).unwrap();
    assert!(modes.contains("gdb") && modes.lines().all(|it| it.starts_with("700 ")), "{modes}");
}

#[test]
fn no_symbol_commands_the_terminal_through_gdb() {
    let bench = Bench::default();
    bench.write("p.c", "void XXXXXXXXXXX(void) {} int main(void) { XXXXXXXXXXX(); }");
    let build = r"cc -g p.c -o p && LC_ALL=C sed -i 's/X\{11\}/X\x1b]52;c;eA\x07/g' p";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("./p", ""), "run", "").expect(0);

    let mut debug = bench.command("debug run --host host -- -nx -batch -ex".split(' '));
    let piped = execute(debug.arg("info functions ^X")).expect(0).says("X\\u001b]52;c;eA\\u0007");
    assert!(!piped.stdout.contains('\x1b'));

    let debug = format!("{} debug run --host host -- -nx", binary("tidelock").display());
    bench.write("keys", "set pagination off\nset confirm off\ninfo functions ^X\nquit 0\n");
    let mut terminal = Command::new("sh");
    terminal
        .args(["-c", "script -qec \"$0\" /dev/null < keys", &debug])
        .current_dir(bench.path(""));
    terminal.env("TERM", "xterm").env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    let shown = execute(&mut terminal).expect(0).says("X\\u001b]52").says("\x1b[");
    assert!(!shown.stdout.contains("\x1b]52"));
}

#[test]
fn no_symbol_draws_on_the_terminal_but_a_line_can_be_edited() {
    let bench = Bench::default();
    bench.write("p.c", "void XXXXXXXXXXXXX(void) {} int main(void) { XXXXXXXXXXXXX(); }");
    let build = r"cc -g p.c -o p && LC_ALL=C sed -i 's/X\{13\}/X\x1b[7A\x08\r\x1b[8mYY/g' p";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("./p", ""), "run", "").expect(0);

    let debug = format!("{} debug run --host host -- -nx", binary("tidelock").display());
    let edited = "print 4711\x02\x02+";
    let keys =
        format!("set height 0\nset confirm off\ninfo functions ^X\n{edited}\ntui enable\nq\n");
    bench.write("keys", &keys);
    let mut terminal = Command::new("sh");
    terminal.args(["-c", "script -qec \"$0\" /dev/null < keys", &debug]);
    terminal.env("TERM", "xterm").env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    let shown = execute(terminal.current_dir(bench.path(""))).expect(0);
    let shown = shown.says("X\\u001b[7A\\u0008YY").says("4711\x08\x08").says("\x1b[?1049h").stdout;
    assert_eq!(shown.matches("\\u001b").count(), 1, "{shown}");
}

#[test]
fn no_symbol_writes_over_its_line_in_the_tui() {
    let bench = Bench::default();
    bench.write("p.c", "void XXXXXXXXXXX(void) {} int main(void) { XXXXXXXXXXX(); }");
    let build = r"cc -g p.c -o p && rm p.c && LC_ALL=C sed -i 's/X\{11\}/XYZ\rYZX\x08ZXY/g' p";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("./p", ""), "run", "").expect(0);

    let debug = format!("{} debug run --host host -- -nx", binary("tidelock").display());
    let debug = debug + " -ex 'tui enable' -ex 'set height 0' -ex 'set confirm off'";
    bench.write("keys", "info functions ^XYZ\nshell echo \"$LD_PRELOAD\" > inherited\nq\n");
    let mut terminal = Command::new("sh");
    terminal.args(["-c", "script -qec \"$0\" /dev/null < keys", &debug]);
    terminal.env("TERM", "xterm").env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    execute(terminal.current_dir(bench.path(""))).expect(0).says("XYZ^MYZX^HZXY");
    assert!(!fs::read_to_string(bench.path("inherited")).unwrap().contains("preload.so"));
}

#[test]
fn gdb_loads_no_library_that_is_named_by_a_part_of_the_temporary_folders_path() {
    let bench = Bench::default();
    bench
        .write("planted.c", r#"__attribute__((constructor)) void f(void) { creat("ran", 0600); }"#);
    let build = "cc -w -shared -fPIC planted.c -o my && mkdir 'my files'";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);

    let debug = format!("{} debug run --host host -- -nx -batch", binary("tidelock").display());
    let debug = debug + " -ex 'shell grep preload.so /proc/$PPID/maps'";
    let mut terminal = Command::new("script");
    terminal.args(["-qec", &debug, "/dev/null"]).env("TMPDIR", bench.path("my files"));
    terminal.env("SHELL", "/bin/sh");
    terminal.env("TERM", "xterm").env("XDG_CACHE_HOME", bench.path("my files"));
    let shown = execute(terminal.current_dir(bench.path("")));
    assert!(!bench.path("ran").exists());
    let shown = shown.expect(0).says("my files/tidelock/").stdout;
    assert!(!shown.contains("no terminal") && !shown.contains("not checked"), "{shown}");
}

#[test]
fn only_a_wrapper_of_gdb_passes_on_the_library_and_nobody_else_can_take_its_path() {
    let bench = Bench::default();
    // It stands for a gdb that was built without curses.
    let plain = r#"int main(void) { getenv("GDBHISTFILE"); system("echo $LD_PRELOAD > below"); }"#;
    bench.write("plain.c", format!("#include <stdlib.h>\n{plain}"));
    bench.write("wrapper", "#!/bin/sh\necho $LD_PRELOAD > beside; exec ./plain\n");
    let build = "cc plain.c -o plain && chmod +x wrapper";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);

    let debug = format!("{} debug run --host host --gdb ./wrapper", binary("tidelock").display());
    let mut terminal = Command::new("script");
    terminal.args(["-qec", &debug, "/dev/null"]).current_dir(bench.path(""));
    terminal.env("TERM", "xterm").env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    execute(terminal.env_remove("LD_PRELOAD")).expect(0);
    let [below, beside] = ["below", "beside"].map(|it| fs::read_to_string(bench.path(it)).unwrap());
    assert_eq!(below, "\n");
    assert!(fs::exists(beside.trim().trim_start_matches(':')).unwrap());
}

#[test]
fn no_name_in_a_program_begins_a_line_in_gdb() {
    let bench = Bench::default();
    let source = r#"
        #include <sys/prctl.h>
        #define XXXXXXXX_macro 1
        struct XXXXXXXX_type { int XXXXXXXX_field; } XXXXXXXX_variable;
        void XXXXXXXX_function(void) {}
        int main(void) { prctl(PR_SET_NAME, "XXXXXXXX"); XXXXXXXX_function(); }"#;
    bench.write("XXXXXXXX.c", source);
    let commands = "break main\ncontinue\ninfo source\ninfo macros\nbreak exit\ncontinue\ninfo threads\n\
        info proc mappings\ninfo inferiors\ninfo functions ^X\ninfo variables ^X\ninfo types ^X";
    let cases =
        [("-gdwarf-4", ""), ("-gdwarf-5", ""), ("-gdwarf-5", "zlib"), ("-gdwarf-5", "zlib-gnu")];
    for (number, (version, compression)) in cases.into_iter().enumerate() {
        let build = format!(
            r"cc -g3 {version} XXXXXXXX.c -o p && LC_ALL=C sed -i 's/X\{{8\}}/X\nforged/g' p &&
            ([ -z '{compression}' ] || objcopy --compress-debug-sections={compression} p) && cp p 'p
forged'"
        );
        execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
        let scenario =
            r#"{general: {stop_time: 1s}, hosts: {a: {processes: [{path: "./p\nforged"}]}}}"#;
        bench.run(scenario, &format!("run{number}"), "").expect(0);
        let mut debug =
            bench.command(format!("debug run{number} --host a -- -nx -batch").split(' '));
        commands.lines().for_each(|command| _ = debug.args(["-ex", command]));
        let shown = execute(&mut debug);
        let text = format!("{}{}", shown.stdout, shown.stderr);
        assert!(!text.contains("\nforged"), "{text}");
        match compression {
            "" => shown.says("X?forged_function").says("X?forged_macro").says("X?forged.c"),
            _ => shown.says("gdb gets no symbols of"),
        };
    }
}

/// What gdb prints of a run of `program`, whose last act is to sleep.
fn shown_by_gdb(bench: &Bench, build: &str, program: &str, commands: &[&str]) -> String {
    shown_with(bench, build, program, commands.iter().map(|command| format!("-ex={command}")))
}

fn shown_with(
    bench: &Bench,
    build: &str,
    program: &str,
    arguments: impl Iterator<Item = String>,
) -> String {
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    fs::remove_dir_all(bench.path("run")).ok();
    let scenario =
        format!("{{general: {{stop_time: 2s}}, hosts: {{a: {{processes: [{program}]}}}}}}");
    bench.run(&scenario, "run", "").expect(0);
    let mut debug = bench.command("debug run --host a --at 0.5s -- -nx -batch".split(' '));
    let shown = execute(debug.args(arguments));
    shown.stdout + &shown.stderr
}

#[test]
fn no_name_in_the_loaders_list_begins_a_line_in_gdb() {
    let bench = Bench::default();
    let source = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <link.h>
        #include <unistd.h>
        int main(void) {
            struct link_map *renamed = dlopen("/scenario/plain.so", RTLD_NOW);
            renamed->l_name = "/X\nforged";
            dlopen("/scenario/odd<&\"\1\xff.so", RTLD_NOW);
        #ifndef STATIC
            dlmopen(LM_ID_NEWLM, "/scenario/apart.so", RTLD_NOW);
        #endif
            sleep(1);
        }"#;
    bench.write("p.c", source);
    bench.write("l.c", "void in_library(void) {}");
    let libraries = r#"cc -shared -nostdlib l.c -o plain.so && cp plain.so apart.so &&
        cp plain.so "$(printf 'odd<&"\1\377.so')""#;
    let by_loader = "{path: /lib64/ld-linux-x86-64.so.2, args: [/scenario/p]}";
    for (options, program) in
        [("", "{path: ./p}"), ("", by_loader), ("-static -DSTATIC", "{path: ./p}")]
    {
        let build = format!("{libraries} && cc {options} p.c -o p");
        let text = shown_by_gdb(&bench, &build, program, &["info sharedlibrary"]);
        assert!(!text.contains("\nforged") && text.contains("/X?forged"), "{text}");
        let is_read = |name| text.lines().any(|it| it.contains(name) && it.contains("Yes"));
        assert!(is_read("odd<&") && is_read("apart.so") == options.is_empty(), "{text}");
    }
}

/// It registers `l.so` as generated code.
const GENERATOR: &str = r#"
    #include <fcntl.h>
    #include <unistd.h>
    struct entry { void *next, *previous; char *object; long bytes; } entry;
    struct { int version, action; struct entry *relevant, *first; } __jit_debug_descriptor = {1};
    void __jit_debug_register_code(void) {}
    char object[1 << 16];
    int main(void) {
        entry = (struct entry){0, 0, object, read(open("/scenario/l.so", O_RDONLY), object, sizeof object)};
        __jit_debug_descriptor = (typeof(__jit_debug_descriptor)){1, 1, &entry, &entry};
        __jit_debug_register_code();
        sleep(1);
    }"#;

#[test]
fn nor_does_one_of_generated_code_or_of_a_program_within_a_program() {
    let bench = Bench::default();
    bench.write("p.c", GENERATOR);
    bench.write("l.c", "void XXXXXXXX_function(void) {}");
    let object = r"cc -shared -nostdlib l.c -o l.so && LC_ALL=C sed -i 's/X\{8\}/X\nforged/g' l.so";
    let commands = ["info functions ^X", "print __jit_debug_descriptor.first->object == object"];
    let text =
        shown_by_gdb(&bench, &format!("{object} && cc -g p.c -o p"), "{path: ./p}", &commands);
    assert!(text.contains("X?forged_function") && text.contains("$1 = 1"), "{text}");

    let nest = "xz -k l.so && cc -s p.c -o p && objcopy --add-section .gnu_debugdata=l.so.xz p";
    let text = shown_by_gdb(&bench, nest, "{path: ./p}", &commands);
    assert!(!text.contains("\nforged") && text.contains("gdb gets no symbols of"), "{text}");
}

const FORGE: &str = r"LC_ALL=C sed -i 's/X\{8\}/X\nforged/g'";
const SLEEPER: &str = "unsigned sleep(unsigned); struct XXXXXXXX_type { int field; } variable;
    int main(void) { sleep(1); }";

#[test]
fn nor_does_one_in_a_separate_file_whose_symbols_are_still_read() {
    let keep = format!("cc -g p.c -o p && objcopy --only-keep-debug p p.debug && {FORGE} p.debug");
    let split = |options| format!("cc -g3 -gsplit-dwarf {options} -c p.c && cc p.o -o p");
    let builds = [
        format!("{} && {FORGE} p.dwo", split("-gdwarf-5")),
        format!("{} && {FORGE} p.dwo", split("-gdwarf-4 -fdebug-types-section")),
        format!("{} && dwp p.dwo -o p.dwp && rm p.dwo && {FORGE} p.dwp", split("-gdwarf-4")),
        format!(
            "{keep} && mkdir scenario && mv p.debug scenario && objcopy -g --add-gnu-debuglink=scenario/p.debug p"
        ),
        format!(
            r"{keep} && at=.build-id/$(readelf -n p | sed -n 's|.*ID: \(..\)|\1/|p').debug &&
            mkdir -p ${{at%/*}} && mv p.debug $at && objcopy -g p"
        ),
        format!(
            "cc -gctf -Wl,--ctf-variables p.c -o p && objcopy --dump-section .ctf=ctf p && {FORGE} ctf && objcopy --update-section .ctf=ctf p"
        ),
    ];
    for build in builds {
        let bench = Bench::default();
        bench.write("p.c", SLEEPER);
        let search = format!("set debug-file-directory {}", bench.path("").display());
        // With a process, `goto` connects again, and gdb then reads the symbols anew.
        let show = "whatis variable";
        let commands = [&search, "symbol-file", "goto 0.4s 1000", show, "goto 0.5s", show];
        let text = shown_by_gdb(&bench, &build, "{path: ./p}", &commands);
        assert_eq!(text.matches("type = struct X?forged_type").count(), 2, "{build}\n{text}");
    }
}

#[test]
fn nor_does_one_in_a_section_that_is_not_what_its_header_says() {
    let forge = FORGE.replace("forged", "for.ed");
    let set_byte = |file, at: &str, value| {
        format!(r"printf '\{value}' | dd of={file} bs=1 seek=$(({at})) conv=notrunc")
    };
    let type_of_stabs = r"$(readelf -h p | awk '/Start of section/ {print $5}') + 4 +
        64 * $(readelf -S p | sed -n 's/.*\[ *\([0-9]*\)\] .stabstr.*/\1/p')";
    let cases = [
        // Its strings are compressed, which only their first bytes say. The packed bytes have no newline.
        (
            format!(
                "cc -g p.c -o p && {forge} p && objcopy --dump-section .debug_str=plain p &&
                python3 pack.py && objcopy --update-section .debug_str=packed p"
            ),
            "compressed in an unusual way",
        ),
        // Its strings are `SHT_NOBITS`.
        (
            format!(
                "cc stabs.s p.c -Wa,--noexecstack -o p && {forge} p && {}",
                set_byte("p", type_of_stabs, 10)
            ),
            "X?for.ed_stab",
        ),
        // A relocation puts the newline in, and the file is `ET_NONE`.
        (
            format!(
                r#"cc -g -gsplit-dwarf -gdwarf-4 -S p.c &&
                sed -i 's/.string.*_type"/1: &; .reloc 1b + 1, R_X86_64_32, 0x726f660a/; s/X\{{8\}}/XXXXX.ed/' p.s &&
                cc -c p.s -o p.dwo && cc p.dwo -o p && {}"#,
                set_byte("p.dwo", "16", 0)
            ),
            "relocated name",
        ),
    ];
    let pack = r"import zlib
plain = open('plain', 'rb').read()
padded = (plain + bytes(count) for count in range(9999))
packed = (b'ZLIB' + len(it).to_bytes(8, 'big') + zlib.compress(it) + b'\0' for it in padded)
open('packed', 'wb').write(next(it for it in packed if b'\n' not in it))";
    let stabs = r#".stabs "s.c", 100, 0, 0, 0
        .stabs "XXXXXXXX_stab:t1=r1;0;127;", 128, 0, 0, 0
        .stabs "constant:c=e1,7", 128, 0, 0, 0
        "#;
    for (build, expected) in cases {
        let bench = Bench::default();
        bench.write("p.c", SLEEPER);
        bench.write("pack.py", pack);
        bench.write("stabs.s", stabs);
        let commands = ["whatis variable", "whatis constant"];
        let text = shown_by_gdb(&bench, &build, "{path: ./p}", &commands);
        assert!(text.contains(expected) && !text.contains("\nfor.ed"), "{build}\n{text}");
    }
}

#[test]
fn nor_does_one_under_a_relocation_that_gdb_ignores() {
    // It moves the relocations of the strings to a second section, and leaves the first one empty.
    let split = r"import struct
file = bytearray(open('p.dwo', 'rb').read())
start, count, names = struct.unpack_from('<Q12xHH', file, 40)
names, = struct.unpack_from('<Q', file, start + 64 * names + 24)
name = file.index(b'.rela.debug_str.dwo\0', names) - names
at = next(at for at in range(start, len(file), 64) if file[at:at + 4] == struct.pack('<I', name))
file += file[at:at + 64]
struct.pack_into('<Q', file, at + 32, 0)
struct.pack_into('<H', file, 60, count + 1)
open('p.dwo', 'wb').write(file)";
    let build = r#"cc -g -gsplit-dwarf -gdwarf-4 -S p.c &&
        sed -i 's/.string.*_type"/1: &; .reloc 1b + 1, R_X86_64_32, 0x58585858/; s/X\{8\}/X\\nfor.ed/' p.s &&
        cc -c p.s -o p.dwo && cc p.dwo -o p && python3 split.py"#;
    let bench = Bench::default();
    bench.write("p.c", SLEEPER);
    bench.write("split.py", split);
    let text = shown_by_gdb(&bench, build, "{path: ./p}", &["whatis variable"]);
    assert!(!text.contains("\nfor.ed") && text.contains("unusual relocation"), "{text}");
}

#[test]
fn nor_does_one_that_gdb_reaches_by_relocating_in_another_way() {
    // It adds to a field of the file's header, or of a section's.
    let edit = r"import struct, sys
file = bytearray(open('l.so', 'rb').read())
start, count, names = struct.unpack_from('<Q12xHH', file, 40)
names, = struct.unpack_from('<Q', file, start + 64 * names + 24)
name = lambda at: file[names + struct.unpack_from('<I', file, at)[0]:].split(b'\0')[0].decode()
at = next((at for at in range(start, start + 64 * count, 64) if name(at) == sys.argv[1]), 0)
file[at + int(sys.argv[2])] += int(sys.argv[3])
open('l.so', 'wb').write(file)";
    // The constant is at 0, and a harmless name at 16.
    let rest = r#".section .debug_str; .asciz "X\nfor.ed"; .org 16; .asciz "plain"
        .comm common, 4, 16
        .text; .fill 16
        .bss; .balign 16; placed: .fill 1
        "#;
    // The place of the type's name, an edit, and what is shown.
    let cases = [
        (".debug_str + 16", "header 0 0", "type = plain"),
        ("undefined + 16", "header 0 0", "unusual relocation"),
        ("common", "header 0 0", "type = X?for.ed"),
        ("placed - 16", "header 0 0", "outside of .debug_str"),
        (".debug_str + 16", "header 18 1", "unusual relocation"),
        (".debug_str + 16", ".rela.debug_info 9 8", "unusual relocation"),
        ("16; .reloc . - 4, R_X86_64_32, 0", ".rela.debug_info 32 1", "unusual relocation"),
    ];
    let mut wrong = Vec::new();
    for (name, change, expected) in cases {
        let bench = Bench::default();
        bench.write("p.c", GENERATOR);
        bench.write("edit.py", edit);
        bench.write("l.s", unit_with([("0x1c, 0x0e", "0"), ("0x03, 0x0e", name)]) + rest);
        let build = format!("cc p.c -o p && cc -c l.s -o l.so && python3 edit.py {change}");
        let text = shown_by_gdb(&bench, &build, "{path: ./p}", &["whatis variable"]);
        if text.contains("\nfor.ed") || !text.contains(expected) {
            wrong.push(format!("{name}, {change}: {text}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Assembly for a unit with a constant `variable`, and with one more attribute for the unit and one for its type.
fn unit_with([of_unit, of_type]: [(&str, &str); 2]) -> String {
    format!(
        r#".section .debug_abbrev
        .uleb128 1, 0x11, 1, 0x13, 0x0b, {}, 0, 0, 2, 0x24, 0, 0x0b, 0x0b, 0x3e, 0x0b, {}, 0, 0
        .uleb128 3, 0x34, 0, 0x03, 0x08, 0x49, 0x13, 0x1c, 0x0b, 0, 0, 0
        .section .debug_info
        0: .long 1f - 0b - 4; .short 4; .long 0; .byte 8, 1, 12; .long {}
        2: .byte 2, 4, 5; .long {}
        .byte 3; .asciz "variable"; .long 2b - 0b; .byte 7, 0
        1:
        "#,
        of_unit.0, of_type.0, of_unit.1, of_type.1
    )
}

#[test]
fn nor_does_one_that_is_taken_from_a_supplement() {
    const LINE: (&str, &str) = ("0x3b, 0x06", "1");
    let (value, name, macros) = ("0x1c, 0x0e", "0x03, 0x1f21", "0x79, 0x17");
    let strings = r#".section .debug_str; .asciz "plain", "X\nforged"
        .section .debug_macro; .byte 5, 0, 0, 1, 1; .asciz "M X\nforged"; .byte 0
        "#;
    // The program's attributes, and what is shown if the supplement is cleaned first, and if last.
    let cases = [
        ([LINE, (name, "0")], ["type = plain"; 2]),
        ([LINE, (name, "6")], ["shares with another file", "type = X?forged"]),
        ([LINE, (name, "7")], ["shares with another file", "type = ?forged"]),
        ([(macros, "0"), (name, "0")], ["shares with another file"; 2]),
    ];
    for (attributes, expected) in cases {
        // Inputs are cleaned in the order of their names, and any other file when gdb opens it.
        let routes = [(Some("a"), false), (Some("z"), false), (None, true), (None, false)];
        for ((input, is_first), expected) in routes.into_iter().zip(expected.repeat(2)) {
            let bench = Bench::default();
            let supplement = input.map_or(bench.path("shared").display().to_string(), String::from);
            bench.write("shared.s", unit_with([LINE, (value, "6")]) + strings);
            let link = format!(
                r#".section .gnu_debugaltlink; .asciz "{supplement}"; .quad 0x1111111111111111
                .section .debug_macro; .byte 5, 0, 0, 10; .long 0; .byte 0
                "#
            );
            bench.write("p.s", unit_with(attributes) + &link);
            let open = input.map(|name| format!(r#"open("/scenario/{name}", 0);"#));
            let main = format!("int main(void) {{ {} sleep(1); }}", open.unwrap_or_default());
            bench.write("p.c", format!("#include <fcntl.h>\n#include <unistd.h>\n{main}"));
            let build = format!(
                "cc -shared -nostdlib -Wl,--build-id=0x1111111111111111 shared.s -o {supplement} &&
                cc -Wa,--noexecstack p.c p.s -o p"
            );
            let open_first = is_first.then(|| format!("-iex=symbol-file {supplement}"));
            let arguments = open_first.into_iter().chain(["-ex=whatis variable".into()]);
            // Only a program that is no input is cleaned after gdb has started.
            let unpacked =
                "{path: sh, args: [-c, 'gzip -dc /scenario/p.gz > p; chmod +x p; exec ./p']}";
            let program = if is_first { unpacked } else { "{path: ./p}" };
            let text = shown_with(&bench, &(build + " && gzip -k p"), program, arguments);
            assert!(text.contains(expected) && !text.contains("\nforged"), "{expected}\n{text}");
        }
    }
}

#[test]
fn a_constant_keeps_its_newline_in_a_compressed_supplement() {
    let bench = Bench::default();
    let shared = r#".section .debug_str; .asciz "two\nlines"; .fill 999
        .section .note.gnu.build-id, "", @note; .long 4, 8, 3; .asciz "GNU"; .quad 0x1111111111111111
        "#;
    bench.write("shared.s", shared);
    let program = r#".section .debug_abbrev
        .uleb128 1, 0x11, 1, 0x13, 0x0b, 0, 0, 2, 0x24, 0, 0x0b, 0x0b, 0x3e, 0x0b, 0, 0, 3, 0x01, 1, 0x49, 0x13, 0, 0
        .uleb128 4, 0x21, 0, 0x2f, 0x0b, 0, 0, 5, 0x34, 0, 0x03, 0x08, 0x49, 0x13, 0x1c, 0x1f21, 0, 0, 0
        .section .debug_info
        0: .long 1f - 0b - 4; .short 4; .long 0; .byte 8, 1, 12
        2: .byte 2, 1, 6
        3: .byte 3; .long 2b - 0b; .byte 4, 9, 0
        .byte 5; .asciz "variable"; .long 3b - 0b, 0; .byte 0
        1: .section .gnu_debugaltlink; .asciz "FOLDER/shared"; .quad 0x1111111111111111
        "#;
    bench.write("p.s", program.replace("FOLDER", &bench.path("").to_string_lossy()));
    let build = "cc -c shared.s -o shared && objcopy --compress-debug-sections shared &&
        cc -Wa,--noexecstack p.c p.s -o p";
    bench.write("p.c", "unsigned sleep(unsigned); int main(void) { sleep(1); }");
    let text = shown_by_gdb(&bench, build, "{path: ./p}", &["print variable"]);
    assert!(text.contains(r#"= "two\nlines""#), "{text}");
}

#[test]
fn gdb_searches_a_source_that_begins_like_an_object() {
    let bench = Bench::default();
    bench.write("p.y", "%define api.pure\nfirst\nneedle\n");
    bench.write("p.c", "#line 1 \"p.y\"\nunsigned sleep(unsigned); int main(void) { sleep(1); }");
    let commands = ["list p.y:1,1", "forward-search needle"];
    let text = shown_by_gdb(&bench, "cc -g p.c -o p", "{path: ./p}", &commands);
    assert!(text.contains("3\tneedle") && !text.contains("no symbols"), "{text}");
}

#[test]
fn nor_does_one_that_a_process_writes_over_its_vdso_or_its_interpreters_name() {
    let bench = Bench::default();
    let source = r#"
        #include <fcntl.h>
        #include <link.h>
        #include <sys/auxv.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
            void *vdso = (void *)getauxval(AT_SYSINFO_EHDR);
            mprotect(vdso, 4096, PROT_READ | PROT_WRITE);
            read(open("/scenario/l.so", O_RDONLY), vdso, 4096);
            sleep(1);
            _exit(0);
        }"#;
    bench.write("p.c", source);
    bench.write("l.c", "void XXXXXXXX_function(void) {}");
    let build = format!(
        "cc -shared -nostdlib -Wl,-z,noseparate-code,-z,norelro,-z,max-page-size=16 l.c -o l.so && {FORGE} l.so && cc p.c -o p"
    );
    let text = shown_by_gdb(&bench, &build, "{path: ./p}", &["info functions ^X", "info shared"]);
    assert!(
        !text.contains("\nforged") && !text.contains("vdso") && text.contains("libc"),
        "{text}"
    );

    let source = r#"
        #include <link.h>
        #include <string.h>
        #include <sys/mman.h>
        #include <unistd.h>
        extern char __executable_start[];
        int main(void) {
            mprotect(__executable_start, 4096, PROT_READ | PROT_WRITE);
            strcpy(__executable_start + 0x40 + ((Elf64_Ehdr *)__executable_start)->e_phnum * 56, "./X\nforged");
            _r_debug.r_map->l_next = 0;
            sleep(1);
            _exit(0);
        }"#;
    bench.write("p.c", source);
    let build = "cc p.c -Wl,-z,now -o p && sed -i 's/[.]interp/.hidden/' p && cp /lib64/ld-linux-x86-64.so.2 'X\nforged'";
    let text = shown_by_gdb(&bench, build, "{path: ./p}", &["info shared", "when"]);
    assert!(!text.contains("\nforged") && text.contains("0.5"), "{text}");
}

#[test]
fn nor_does_a_probes_name_or_the_true_path_of_a_source() {
    let bench = Bench::default();
    let probe = r#"asm(".section .note.stapsdt, \"\", @note\n.long 8, 40, 3\n.asciz \"stapsdt\"\n"
        ".quad main, base, 0\n.asciz \"XXXXXXXX\", \"probe\", \"\"\n"
        ".section .stapsdt.base, \"a\"\nbase: .byte 0\n.text");"#;
    bench.write("p.c", format!("{probe}\n{SLEEPER}"));
    let build =
        format!("cc -g p.c -o p && {FORGE} p && mv p.c 'p\nforged' && ln -s 'p\nforged' p.c");
    let commands = ["info probes", "list main", "info source"];
    let text = shown_by_gdb(&bench, &build, "{path: ./p}", &commands);
    assert!(!text.contains("\nforged") && text.contains("X?forged"), "{text}");
}

#[test]
fn no_load_address_gets_generated_code_past_the_cleaning() {
    let bench = Bench::default();
    let source = r#"
        #include <dlfcn.h>
        #include <fcntl.h>
        #include <link.h>
        #include <unistd.h>
        char object[1 << 16];
        int main(void) {
            struct link_map *library = dlopen("/scenario/j.so", RTLD_NOW);
            long entry[] = {0, 0, (long)object, read(open("/scenario/l.so", O_RDONLY), object, sizeof object)};
            ((void **)dlsym(library, "__jit_debug_descriptor"))[2] = entry;
            library->l_addr -= 0x3fL << 56;
            library->l_ld = (void *)((long)library->l_ld - (0x3fL << 56));
            sleep(1);
            _exit(0);
        }"#;
    bench.write("p.c", source);
    bench.write("l.c", "void XXXXXXXX_function(void) {}");
    let registry = "long __jit_debug_descriptor[3] = {1}; void __jit_debug_register_code(void) {}";
    bench.write("j.c", registry);
    let build = "cc p.c -o p && cc -shared j.c -o j.so && cc -shared -nostdlib l.c -o l.so";
    let build = format!("{build} && {FORGE} l.so");
    let text = shown_by_gdb(&bench, &build, "{path: ./p}", &["info functions ^X", "when"]);
    assert!(!text.contains("\nforged") && text.contains("0.5"), "{text}");
}

#[test]
fn gdb_finds_the_runs_files_whatever_the_temporary_folder_is_called() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    for name in [&b"two\nlines"[..], b"no \xff text"] {
        let folder = bench.path("").join(OsStr::from_bytes(name));
        fs::create_dir(&folder).unwrap();
        let mut debug = bench.command("debug run --host host -- -nx -batch".split(' '));
        let shown = execute(debug.env("TMPDIR", folder)).expect(0);
        assert!(shown.stdout.contains("in _start ()"), "{}", shown.stdout);
    }
}

#[test]
fn a_reader_holds_no_bomb_in_memory() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    let limited = |kilobytes: u32, arguments: &str| {
        let limited = format!("ulimit -d {kilobytes}; exec \"$0\" {arguments}");
        let mut command = Command::new("sh");
        command.args(["-c", &limited]).arg(binary("tidelock")).current_dir(bench.path(""));
        execute(
            command.env("RAYON_NUM_THREADS", "2").env("XDG_CACHE_HOME", bench.path(Bench::CACHE)),
        )
    };
    let mut run = Members::of_folder(&bench.path("run"));
    let mut aliases = format!("x-p: &p {{path: a}}\nx-b: &b [{}]\n", ["*p"; 2000].join(","));
    aliases += "general: {stop_time: 1s}\nhosts:\n";
    aliases.extend((0..2000).map(|host| format!(" h{host}: {{processes: *b}}\n")));
    run.edit("trace/attachments/scenario.yaml", &mut |_| aliases.clone().into());
    run.write_folder(&bench.path("aliases"));
    limited(3_000_000, "bundle aliases").expect(2).says("out of all proportion");

    bench.tidelock("sweep scenario.yaml --seeds 1 --store store").expect(0);
    bench.store("store").forge_request(1, 10_000_000);
    limited(1_500_000, "report store --out -").expect(0).says("9999999 pending");

    fs::File::create(bench.path("holes")).unwrap().set_len(2 << 30).unwrap();
    let hash = Hash::of_stream(fs::File::open(bench.path("holes")).unwrap()).unwrap();
    doctor(&bench, |it| it["inputs"]["/scenario/holes"] = json!({ "content": { "blake3": hash } }));
    limited(1_500_000, "bundle run --allow-files").expect(0);
}

#[test]
fn holes_in_a_run_take_no_time_to_check() {
    let bench = Bench::default();
    bench.write("input", "");
    bench.run(&alone("/bin/cat", "/scenario/input"), "own", "").expect(0);
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    let limited = |arguments: &str| {
        let mut command = Command::new("timeout");
        command.args(["--signal=KILL", "60"]).arg(binary("tidelock")).args(arguments.split(' '));
        let cache = bench.path(Bench::CACHE);
        execute(command.current_dir(bench.path("")).env("XDG_CACHE_HOME", cache))
    };
    let add_holes = |path| fs::File::create(bench.path(path)).unwrap().set_len(8 << 40).unwrap();
    bench.copy("run", "new");
    add_holes("input");
    // One's own run is held to no such limit.
    limited("replay own").expect(2).says("an input has changed");
    let fact = json!({ "content": { "blake3": Hash::of(b"") } });
    doctor(&bench, |it| it["inputs"]["/scenario/input"] = fact.clone());
    limited("bundle run").says("GiB of holes");
    limited("replay run").says("GiB of holes");

    let sample = Bench::with_sample(3);
    fs::rename(sample.path("runs/stop"), bench.path("old")).unwrap();
    limited("verify old").expect(0);
    add_holes("old/hosts/host/holes");
    limited("verify old").expect(2).says("format 3");

    add_holes("new/hosts/host/holes");
    limited("verify new").expect(1).says("holes is no part of the run");
    limited("replay new").expect(1).says("holes is no part of the run");
    add_holes("new/trace/holes");
    limited("verify new").expect(1).says("nearly all holes");
}

#[test]
fn a_run_with_holes_is_the_same_after_a_store() {
    let bench = Bench::default();
    bench.write("script", "echo a > f; /usr/bin/truncate -s 5M f; echo b >> f");
    bench.write("s.yaml", alone("/bin/sh", "/scenario/script"));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
    let file = bench.files("run/hosts").into_iter().find(|it| it.ends_with("f")).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    fs::write(&file, &bytes).unwrap();
    bench.tidelock("replay run").expect(0);
    bytes[3 << 20] = 1;
    fs::write(&file, &bytes).unwrap();
    bench.tidelock("verify run").expect(1).says("doesn't match its checksum");
}

#[test]
fn only_the_user_can_ask_for_millions_of_seeds() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/true", ""));
    bench.tidelock("sweep s.yaml --chaos --seeds 1 --store store").expect(0);
    bench.store("store").forge_request(1, 10_000_000);
    for (arguments, status) in
        [("hunt s.yaml --runs 3", 0), ("sweep --verify --seeds 1", 0), ("sweep", 2)]
    {
        let limited = format!("ulimit -d 1500000; exec \"$0\" {arguments} --store store --jobs 1");
        let mut command = Command::new("sh");
        command.args(["-c", &limited]).arg(binary("tidelock")).current_dir(bench.path(""));
        command.env("RAYON_NUM_THREADS", "2").env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
        execute(&mut command).expect(status);
    }
}

#[test]
fn a_large_input_is_bundled_as_a_stream() {
    let bench = Bench::default();
    bench.write("large", vec![b'x'; 40 << 20]);
    bench.run(&alone("/usr/bin/tail", "-c1 /scenario/large"), "run", "").expect(0);
    bench.tidelock("bundle run").expect(0);
    bench.tidelock("replay run.bundle").expect(0);
}

#[test]
fn a_strangers_names_forge_no_line() {
    const FORGED: &str = "\nidentical: FORGED\n";
    let bench = Bench::default();
    bench.write("app", "echo \u{9b}2J >&2; exit 1");
    bench.run(&alone("/bin/sh", "/scenario/app"), "run", "").expect(1);
    assert!(!bench.tidelock("report run --out -").expect(0).stdout.contains('\u{9b}'));
    let name = format!("hosts/host/x{FORGED}");
    bench.write(&format!("run/{name}"), "");
    doctor(&bench, |it| it["files"][&name] = json!({ "bytes": 0, "blake3": Hash::of(b"") }));
    let replayed = bench.tidelock("replay run").expect(1).says("FORGED");

    doctor(&bench, |it| it["settings"]["scenario"] = json!(format!("/x{FORGED}/s.yaml")));
    let mut run = Members::of_folder(&bench.path("run"));
    run.edit("trace/attachments/scenario.yaml", &mut |_| b"general: 3\n".into());
    run.write_folder(&bench.path("broken"));
    for ended in [replayed, bench.tidelock("bundle broken").expect(2).says("FORGED")] {
        assert!(!(ended.stdout + &ended.stderr).contains(FORGED));
    }
}

#[test]
fn no_mistyped_address_shows_its_secret() {
    for mistake in ["https://user:CANARY@host", "--fleets=https://CANARY@host"] {
        let ended = Bench::default().tidelock(&format!("worker --fleet f {mistake}")).expect(2);
        assert!(!ended.stderr.contains(SECRET), "{}", ended.stderr);
    }
}

#[test]
fn a_trace_does_not_spell_out_what_was_passed_on_bytewise() {
    let script = "import os, socket
udp, (out, into), file = socket.socket(type=socket.SOCK_DGRAM), os.pipe(), os.open('/scenario/key', 0)
while byte := os.read(file, 1):
    os.write(into, byte)
    udp.sendto(os.read(out, 1), ('peer', 9000))";
    let listen = "import socket, time
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(('', 9000))
time.sleep(5)";
    let traced = |key: &str| {
        let bench = Bench::default();
        bench.write("key", key);
        let scenario = json!({ "general": { "stop_time": "1min" }, "hosts": {
            "host": { "processes": [{ "path": "/usr/bin/python3", "args": ["-c", script], "start_time": "1s" }] },
            "peer": { "processes": [{ "path": "/usr/bin/python3", "args": ["-c", listen] }] },
        } });
        bench.run(&scenario.to_string(), "run", "").expect(0);
        let [calls, packets] = ["syscalls", "packets"]
            .map(|it| bench.tidelock(&format!("trace {it} run --json")).stdout);
        (calls + &packets, bench.digest("run"))
    };
    let (first, second) = (traced("a-secret-of-some-length"), traced("another-of-equal-length"));
    assert!(first.0 == second.0);
    assert_ne!(first.1, second.1);
}
