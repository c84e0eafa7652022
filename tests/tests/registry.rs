//! `tidelock import` against a real registry on loopback, which wants a password.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;

use serde_json::json;
use tidelock_tests::images::{Layer, save};
use tidelock_tests::{Bench, Ended, eventually, execute};

/// `ann:sesame`, as `docker login` stores it.
const LOGIN: &str = "YW5uOnNlc2FtZQ==";
const CONFIG: &str = "version: 0.1
storage: { filesystem: { rootdirectory: stored } }
auth: { htpasswd: { realm: test, path: passwords } }
http: { addr: '127.0.0.1:0' }";

struct Registry {
    server: Child,
    address: String,
}

impl Registry {
    fn start(bench: &Bench) -> Self {
        let passwords = execute(Command::new("htpasswd").args(["-Bbn", "ann", "sesame"])).expect(0);
        bench.write("passwords", passwords.stdout);
        bench.write("registry.yaml", CONFIG);
        // This becomes the importer's PATH, so that it asks no container engine of this machine.
        fs::create_dir(bench.path("bin")).unwrap();
        std::os::unix::fs::symlink("/usr/bin/skopeo", bench.path("bin/skopeo")).unwrap();
        let mut command = Command::new("docker-registry");
        command.args(["serve", "registry.yaml"]).current_dir(bench.path("")).stdout(Stdio::null());
        let server = command.stderr(File::create(bench.path("log")).unwrap()).spawn().unwrap();
        let mut registry = Self { server, address: String::new() };
        eventually("the registry listens", || {
            let log = fs::read_to_string(bench.path("log")).unwrap();
            let said = log.split_once("listening on ").and_then(|(_, rest)| rest.split_once('"'));
            said.map(|(address, _)| registry.address = address.into()).is_some()
        });
        registry
    }

    /// Makes `app:1` an image that prints `text`, and returns its digest.
    fn push(&self, bench: &Bench, text: &str, format: &str) -> String {
        let config = json!({ "Cmd": ["sh", "-c", format!("echo {text}; sleep 999")], "Healthcheck": { "Test": ["CMD", "hostname"] } });
        bench.write("built", save("app:1", &[Layer::base().finish()], config));
        bench.convert_image(&format!(
            "--format={format} --dest-tls-verify=false --dest-creds=ann:sesame --digestfile=digest docker-archive:built docker://{}/app:1",
            self.address
        ));
        fs::read_to_string(bench.path("digest")).unwrap()
    }

    fn log_in(&self, bench: &Bench, login: &str) {
        bench.write(
            "home/.docker/config.json",
            json!({ "auths": { &self.address: { "auth": login } } }).to_string(),
        );
    }
}

impl Drop for Registry {
    fn drop(&mut self) {
        self.server.kill().ok();
        self.server.wait().ok();
    }
}

fn import(bench: &Bench, name: &str, options: &str) -> Ended {
    execute(&mut importer(bench, name, options))
}

fn importer(bench: &Bench, name: &str, options: &str) -> Command {
    let mut command =
        bench.command(format!("import input.yaml --out {name}.yaml {options}").split_whitespace());
    for variable in ["TIDELOCK_PULL", "DOCKER_CONFIG", "REGISTRY_AUTH_FILE", "XDG_CONFIG_HOME"] {
        command.env_remove(variable);
    }
    command.env("PATH", bench.path("bin"));
    command.env("HOME", bench.path("home")).env("XDG_RUNTIME_DIR", bench.path("home"));
    command
}

fn output_after_import(bench: &Bench, name: &str, options: &str) -> String {
    import(bench, name, options).expect(0);
    bench.tidelock(&format!("run {name}.yaml --out {name}")).expect(0);
    bench.output(name, "a", "stdout")
}

#[test]
fn an_image_is_pulled_with_dockers_login_and_stays_pinned() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    let (digest, name) =
        (registry.push(&bench, "old", "v2s2"), format!("{}/app:1", registry.address));
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    import(&bench, "none", "").expect(2).says("unauthorized");
    registry.log_in(&bench, "YW5uOndyb25n");
    import(&bench, "none", "").expect(2).says("unauthorized");
    registry.log_in(&bench, LOGIN);
    import(&bench, "none", "--pull never").expect(2).says("was not pulled");

    thread::scope(|scope| {
        for name in ["first", "second", "third"] {
            let bench = &bench;
            scope.spawn(move || assert_eq!(output_after_import(bench, name, ""), "old\n"));
        }
    });
    let archive = format!("images/{}.tar", digest.replace(':', "/"));
    assert_eq!(bench.files("images"), ["images/pins.json", &archive].map(|name| bench.path(name)));
    assert_eq!(bench.json("images/pins.json"), json!({ &name: digest }));
    let scenario = fs::read_to_string(bench.path("first.yaml")).unwrap();
    assert!(scenario.contains(&archive) && scenario.contains("run: [hostname]"), "{scenario}");

    registry.push(&bench, "new", "oci");
    fs::remove_file(bench.path(&archive)).unwrap();
    assert_eq!(output_after_import(&bench, "pinned", ""), "old\n");
    assert_eq!(output_after_import(&bench, "renewed", "--pull always"), "new\n");
    drop(registry);
    assert_eq!(output_after_import(&bench, "cached", ""), "new\n");

    let spec = json!({ "containers": [{ "name": "a", "image": format!("{name}@{digest}") }] });
    bench.write(
        "input.yaml",
        json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "a" }, "spec": spec })
            .to_string(),
    );
    assert_eq!(output_after_import(&bench, "by-digest", ""), "old\n");
}

#[test]
fn a_pin_outranks_what_lies_nearby_and_its_archive_is_checked() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    let digest = registry.push(&bench, "new", "oci --dest-compress-format=zstd");
    registry.log_in(&bench, LOGIN);
    let name = format!("{}/app:1", registry.address);
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    let old =
        |name| save(name, &[Layer::base().finish()], json!({ "Cmd": ["sh", "-c", "echo old"] }));
    bench.write("images/saved.tar", old("app:1"));
    import(&bench, "none", "--pull never").expect(2).says("found no image");
    bench.write("images/saved.tar", old(&name));
    assert_eq!(output_after_import(&bench, "nearby", ""), "old\n");

    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let abandoned = format!("images/sha256/.tidelock-unfinished-x-locked-{}/part", &boot[..8]);
    bench.write(&abandoned, "");
    assert_eq!(output_after_import(&bench, "always", "--pull always"), "new\n");
    assert!(!bench.path(&abandoned).exists());
    assert_eq!(output_after_import(&bench, "pinned", "--pull never"), "new\n");

    bench.write(&format!("images/{}.tar", digest.replace(':', "/")), old(&name));
    import(&bench, "none", "--pull never").expect(2).says("has its digest");
    assert_eq!(output_after_import(&bench, "mended", ""), "new\n");
}

#[test]
fn a_damaged_image_is_not_kept_and_a_built_one_is_not_pulled() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    registry.push(&bench, "old", "v2s2");
    registry.log_in(&bench, LOGIN);
    let name = format!("{}/app:1", registry.address);
    bench.write(
        "input.yaml",
        json!({ "services": { "a": { "image": name, "build": "." } } }).to_string(),
    );
    import(&bench, "none", "").expect(2).says("found no image");

    let layer = bench
        .files("stored")
        .into_iter()
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    let mut bytes = fs::read(&layer).unwrap();
    // This is the time in gzip's header, which only the digest covers.
    bytes[4] ^= 1;
    fs::write(layer, bytes).unwrap();
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    import(&bench, "none", "").expect(2).says("was not pulled");
    assert!(bench.files("images").is_empty());
}

#[test]
fn what_the_first_release_has_pulled_is_refused_until_it_is_pulled_again() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    let (digest, name) =
        (registry.push(&bench, "old", "v2s2"), format!("{}/app:1", registry.address));
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    bench.write("images/pins.json", json!({ &name: digest }).to_string());
    fs::create_dir(bench.path("images/sha256")).unwrap();
    let archive = format!("docker-archive:images/{}.tar", digest.replace(':', "/"));
    bench.convert_image(&format!(
        "--src-tls-verify=false --src-creds=ann:sesame docker://{name} {archive}"
    ));
    let stored = || fs::read(bench.path(&archive["docker-archive:".len()..])).unwrap();
    let as_pulled = stored();
    for pull in ["--pull never", ""] {
        import(&bench, "refused", pull).expect(2).says("once with `--pull missing`");
    }
    import(&bench, "none", "--pull always").expect(2);
    assert!(stored() == as_pulled, "the scenarios and runs that use the archive still need it");
    registry.log_in(&bench, LOGIN);
    import(&bench, "online", "--pull missing").expect(0);
    assert_eq!(output_after_import(&bench, "mended", "--pull never"), "old\n");
}

/// Returns the address of a registry that asks for credentials with this `scheme`, and the lines that it is sent.
fn strangers_registry(scheme: &'static str) -> (String, mpsc::Receiver<String>) {
    let (listener, (sender, lines)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut reader = BufReader::new(&stream);
            let is_plain = reader.fill_buf().is_ok_and(|bytes| bytes.first() > Some(&b' '));
            let head = reader.lines().take(if is_plain { 99 } else { 0 }).map_while(Result::ok);
            head.take_while(|line| !line.is_empty()).for_each(|line| _ = sender.send(line));
            let challenge = format!("WWW-Authenticate: {scheme} realm=\"http://{address}/token\"");
            let answer = format!("HTTP/1.1 401 No\r\n{challenge}\r\nConnection: close\r\n\r\n");
            stream.write_all(answer.as_bytes()).ok();
        }
    });
    (address.to_string(), lines)
}

#[test]
fn a_registry_is_sent_only_its_own_login() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    for scheme in ["Basic", "Bearer"] {
        let (address, lines) = strangers_registry(scheme);
        let image = format!("{address}/app:1");
        bench.write("input.yaml", json!({ "services": { "a": { "image": image } } }).to_string());
        for (owner, is_sent) in
            [(&*registry.address, false), ("127.0.0.1", false), (&address, true)]
        {
            let logins = json!({ "auths": { owner: { "auth": LOGIN } } });
            bench.write("home/.docker/config.json", logins.to_string());
            import(&bench, "none", "").expect(2);
            let heard = String::from_iter(lines.try_iter());
            assert!(heard.contains("GET /v2/") && heard.contains(LOGIN) == is_sent, "{heard}");
        }
    }
}

/// Returns a bench whose only skopeo is this shell `script`.
fn with_stand_in(script: &str) -> Bench {
    let bench = Bench::default();
    bench.write("bin/script", format!("#!/bin/sh\n{script}"));
    // Another thread's child may still have the first file open for writing.
    execute(Command::new("cp").args(["script", "skopeo"]).current_dir(bench.path("bin"))).expect(0);
    fs::set_permissions(bench.path("bin/skopeo"), fs::Permissions::from_mode(0o755)).unwrap();
    bench
}

#[test]
fn no_registry_that_a_stranger_has_chosen_learns_a_variable_of_the_users() {
    let bench =
        with_stand_in("[ \"$*\" = 'login --get-login mine.invalid' ] || ! echo \"asked $*\" >&2");
    bench.write(".env", "VERSION=7.1\nRELAYED=x$TOKEN");
    bench.write("home/keys", "KEY = opensesame");
    bench.write("part.yaml", "services: { a: { image: 'other.invalid/a:${KEY}' } }");
    let with_image = |image| json!({ "services": { "a": { "image": image } } }).to_string();
    for (input, options, is_asked) in [
        (with_image("other.invalid/a:$TOKEN"), "", false),
        (with_image("$TOKEN.other.invalid/a"), "", false),
        (with_image("other.invalid/$RELAYED"), "", false),
        ("include: [{ path: part.yaml, env_file: ~/keys }]".into(), "", false),
        (with_image("other.invalid/a:$VERSION"), "", true),
        (with_image("other.invalid/a:$TOKEN"), "--pull missing", true),
        (with_image("mine.invalid/a:$TOKEN"), "", true),
        (with_image("a:$TOKEN"), "", true),
    ] {
        bench.write("input.yaml", &input);
        let ended = execute(importer(&bench, "none", options).env("TOKEN", "sesame")).expect(2);
        assert_eq!(ended.stderr.contains("asked --"), is_asked, "{input}\n{}", ended.stderr);
        ended.says("was not pulled");
    }
}

#[test]
fn a_pull_ends_with_its_import() {
    let bench = with_stand_in("echo $$ > pid; exec /bin/sleep 600");
    bench.write("input.yaml", "services: { a: { image: app } }");
    let mut import = importer(&bench, "none", "").spawn().unwrap();
    let pid = || fs::read_to_string(bench.path("pid")).unwrap_or_default();
    eventually("the pull begins", || pid().ends_with('\n'));
    import.kill().and_then(|()| import.wait()).unwrap();
    // A zombie has no working directory.
    eventually("the pull ends", || {
        fs::metadata(format!("/proc/{}/cwd/pid", pid().trim())).is_err()
    });
}

#[test]
fn a_relative_folder_has_the_login_and_a_rotten_archive_is_pulled_again() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    let digest = registry.push(&bench, "whole", "oci");
    registry.log_in(&bench, LOGIN);
    let name = format!("{}/app:1", registry.address);
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    let mut relative = importer(&bench, "first", "");
    execute(relative.env("HOME", bench.path("bin")).env("DOCKER_CONFIG", "home/.docker")).expect(0);

    let archive = bench.path(format!("images/{}.tar", digest.replace(':', "/")));
    let mut bytes = fs::read(&archive).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(archive, bytes).unwrap();
    import(&bench, "none", "--pull never").expect(2).says("must be pulled again");
    assert_eq!(output_after_import(&bench, "mended", ""), "whole\n");
}

#[test]
fn an_image_for_another_processor_is_not_pinned() {
    let bench = Bench::default();
    let registry = Registry::start(&bench);
    let name = format!("{}/app:1", registry.address);
    bench.build_image("layout:arm", &[&Layer::base().finish()], &[]);
    let mut umoci = Command::new("umoci");
    umoci.args(["config", "--image", "layout:arm", "--architecture=arm64"]);
    execute(umoci.current_dir(bench.path(""))).expect(0);
    bench.convert_image(&format!(
        "--dest-tls-verify=false --dest-creds=ann:sesame oci:layout:arm docker://{name}"
    ));
    registry.log_in(&bench, LOGIN);
    bench.write("input.yaml", json!({ "services": { "a": { "image": name } } }).to_string());
    import(&bench, "none", "").expect(2).says("no image for linux/amd64");
    registry.push(&bench, "mended", "oci");
    assert_eq!(output_after_import(&bench, "mended", ""), "mended\n");
}
