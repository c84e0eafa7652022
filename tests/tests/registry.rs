//! `tidelock import` against a real registry on loopback, which wants a password.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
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
    let mut command =
        bench.command(format!("import input.yaml --out {name}.yaml {options}").split_whitespace());
    for variable in ["TIDELOCK_PULL", "DOCKER_CONFIG", "REGISTRY_AUTH_FILE", "XDG_CONFIG_HOME"] {
        command.env_remove(variable);
    }
    command.env("PATH", bench.path("bin"));
    execute(command.env("HOME", bench.path("home")).env("XDG_RUNTIME_DIR", bench.path("home")))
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
