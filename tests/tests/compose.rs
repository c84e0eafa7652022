//! `tidelock import`, with real programs in images that `umoci` and `skopeo` have packed.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::json;
use tidelock_tests::images::{Layer, save};
use tidelock_tests::{Bench, Ended, execute};

const USERS: &str = "root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/bin/sh
postgres:x:70:70::/var/lib/postgresql:/bin/sh\nredis:x:71:72::/data:/bin/sh\n";
const GROUPS: &str = "root:x:0:\nnogroup:x:65534:\npostgres:x:70:\nredis:x:72:\nkeys:x:90:redis\n";

/// Like the entry points of published images, it starts as root and then gives that up.
const POSTGRES_ENTRY: &str = r#"#!/bin/sh -e
if [ $(id -u) = 0 ]; then
  chown postgres "$PGDATA"
  exec setpriv --reuid postgres --regid postgres --init-groups "$0" "$@"
fi
if [ ! -f "$PGDATA/PG_VERSION" ]; then
  initdb --auth-local trust --auth-host md5 --pwfile "$POSTGRES_PASSWORD_FILE"
  echo 'host all all all md5' >> "$PGDATA/pg_hba.conf"
  cat /docker-entrypoint-initdb.d/*.sql | postgres --single postgres
fi
exec "$@"
"#;

const SHOP: &str = r#"
x-checked: &checked { interval: 1s, timeout: 2s, retries: 5 }
services:
  db:
    image: postgres:${PG_VERSION:-15}
    environment: [POSTGRES_PASSWORD_FILE=/run/secrets/password]
    secrets: [password]
    mem_limit: 192m
    volumes: ["data:/var/lib/postgresql/data", "./init:/docker-entrypoint-initdb.d:ro"]
    healthcheck: { <<: *checked, test: pg_isready -h localhost -U postgres }
    networks: { back: { aliases: [database], ipv4_address: 10.5.0.9 } }
  cache:
    image: registry.example/library/redis
    command: redis-server --protected-mode no --appendonly yes
    restart: unless-stopped
    mem_limit: 64m
    healthcheck: { <<: *checked, test: [CMD, redis-cli, ping] }
    networks: [back]
  web:
    image: nginx:1
    ports: ["8080:80"]
    deploy: { replicas: 2 }
    tmpfs: /var/lib/nginx
    mem_limit: 32m
    configs: [{ source: site, target: /etc/nginx/nginx.conf }]
    healthcheck: { <<: *checked, test: [CMD-SHELL, "wget -qO- http://127.0.0.1/"] }
    networks: [back]
  migrate:
    image: postgres:15
    entrypoint: [psql, -h, database.shop_back, -U, postgres, -c, "insert into items values ('tea')"]
    env_file: client.env
    depends_on: { db: { condition: service_healthy } }
    networks: [back]
  client:
    image: postgres:15
    user: nobody
    env_file: [{ path: client.env }, { path: missing.env, required: false }]
    entrypoint: ""
    command:
      - sh
      - -ec
      - |
        psql -At -h 10.5.0.9 -U postgres -c 'select * from items'
        printf 'incr visits\r\nquit\r\n' | nc cache 6379 | grep -c :1
        for host in web.shop_back shop-web-1.shop_back shop-web-2; do wget -qO- http://$$host/; done
    depends_on:
      migrate: { condition: service_completed_successfully }
      cache: { condition: service_healthy }
      web: { condition: service_healthy }
    networks: [back]
  debugger: { image: absent, profiles: [debug] }
name: shop
volumes: { data: }
secrets: { password: { environment: PASSWORD } }
networks: { back: { ipam: { config: [{ subnet: 10.5.0.0/16 }] } } }
configs:
  site:
    content: |
      events {}
      http { access_log off; server { location / { return 200 "${GREETING} from $$server_addr\n"; } } }
"#;

fn build_shop(bench: &Bench) {
    let base = Layer::base()
        .file("etc/passwd", 0o644, 0, USERS)
        .file("etc/group", 0o644, 0, GROUPS)
        .finish();
    let mut postgres = Layer::default();
    for name in [
        "bin/postgres",
        "bin/initdb",
        "bin/psql",
        "bin/pg_isready",
        "lib/plpgsql.so",
        "lib/dict_snowball.so",
    ] {
        postgres.programs(&[&format!("/usr/lib/postgresql/15/{name}")]);
    }
    postgres
        .programs(&["/usr/bin/setpriv"])
        .tree("/usr/share/postgresql/15")
        .tree("/usr/share/zoneinfo/Etc");
    postgres.directory("run/postgresql", 0o2775, 70).file(
        "usr/bin/entry",
        0o755,
        0,
        POSTGRES_ENTRY,
    );
    let config = [
        "entrypoint=entry",
        "cmd=postgres",
        "cmd=--listen-addresses=*",
        "env=PATH=/usr/lib/postgresql/15/bin:/usr/bin",
        "env=PGDATA=/var/lib/postgresql/data",
        "volume=/var/lib/postgresql/data",
    ];
    bench.build_image("images/postgres:15", &[&base, &postgres.finish()], &config);

    let mut redis = Layer::default();
    redis.programs(&["/usr/bin/redis-server", "/usr/bin/redis-cli"]).directory("data", 0o700, 71);
    bench.build_image(
        ".built/all:redis",
        &[&base, &redis.finish()],
        &["user=redis", "workingdir=/data"],
    );
    bench.convert_image(
        "oci:.built/all:redis docker-archive:saved.tar:registry.example/library/redis:latest",
    );

    let mut nginx = Layer::default();
    nginx.programs(&["/usr/sbin/nginx"]).link("var/log/nginx/error.log", "/dev/stderr");
    bench.build_image(
        ".built/all:nginx",
        &[&base, &nginx.finish()],
        &["cmd=nginx", "cmd=-g", "cmd=daemon off;"],
    );
    bench.convert_image(
        "--dest-compress-format zstd oci:.built/all:nginx oci-archive:.built/n.tar:nginx:1",
    );
}

#[test]
fn nginx_redis_and_postgres_run_at_the_first_try() {
    let bench = Bench::default();
    build_shop(&bench);
    bench.write("compose.yaml", SHOP);
    bench.write(".env", "PASSWORD='s3cr#t'\nGREETING=hello\n");
    bench.write("client.env", "PGPASSWORD=${PASSWORD}\n");
    bench.write("init/schema.sql", "create table items (name text);\n");
    let imported = bench.tidelock("import compose.yaml --out scenario.yaml --image .built/n.tar");
    imported.expect(0).says("`ports` of web").says("`profiles` of debugger");

    bench.tidelock("run scenario.yaml --out run").expect(0);
    let printed = bench.output("run", "client", "stdout");
    let lines = Vec::from_iter(printed.lines());
    assert!(lines[2].starts_with("hello from 10.5.0."), "{printed}");
    assert_eq!(
        [&lines[..2], &lines[3..]].concat(),
        ["tea", "1", "hello from 10.5.0.5", "hello from 10.5.0.6"]
    );

    bench.tidelock("bundle run --out run.bundle").expect(0);
    for images in ["images", ".built"] {
        fs::remove_dir_all(bench.path(images)).unwrap();
    }
    bench.tidelock("replay run.bundle --workers 1").expect(0);
}

fn with_tools(compose: &str) -> Bench {
    let bench = Bench::default();
    let base = Layer::base()
        .file("etc/passwd", 0o644, 0, USERS)
        .file("etc/group", 0o644, 0, GROUPS)
        .finish();
    let config =
        json!({ "Entrypoint": ["sh", "-c"], "Cmd": ["echo default"], "Env": ["OF_IMAGE={x}"] });
    bench.write("tools.tar", save("tools:latest", &[base], config));
    bench.write("compose.yaml", compose);
    bench
}

fn import_and_run(bench: &Bench, arguments: &str) -> Ended {
    let imported =
        bench.tidelock(&format!("import --out made/scenario.yaml {arguments}")).expect(0);
    bench.tidelock("run made/scenario.yaml --out run").expect(0);
    imported
}

#[test]
fn an_image_keeps_its_owners_and_its_health_check() {
    let bench = with_tools(
        "services:
           app: { image: app, user: redis, group_add: [5] }
           healthy: { image: tools, command: [busybox date +%S], depends_on: { app: { condition: service_healthy } } }
           started: { image: tools, command: [busybox date +%S], depends_on: [app] }",
    );
    let mut lower = Layer::base();
    lower.file("etc/passwd", 0o644, 0, USERS).file("etc/group", 0o644, 0, GROUPS);
    lower.directory("data", 0o750, 71).file("data/old", 0o644, 0, "").file("gone", 0o644, 0, "");
    let mut upper = Layer::default();
    upper.file("data/.wh..wh..opq", 0, 0, "").file(".wh.gone", 0, 0, "");
    upper
        .file("data/key", 0o640, 90, "key\n")
        .hard_link("data/same", "data/key")
        .file("private", 0o600, 0, "");
    let script = "id; stat -c '%n %u %a' . *; cat same; cat /private /gone 2>&1; touch /new 2>&1; sleep 5; touch up; sleep 999";
    let check = json!({ "Test": ["CMD-SHELL", "test -f up"], "Interval": 4_000_000_000_u64 });
    let config =
        json!({ "Cmd": ["sh", "-c", script], "WorkingDir": "/data", "Healthcheck": check });
    bench.write("images/a.tar", save("app:latest", &[lower.finish(), upper.finish()], config));
    import_and_run(&bench, "compose.yaml");
    let expected =
        "uid=71(redis) gid=72(redis) groups=5,90(keys)\n. 71 750\nkey 90 640\nsame 90 640\nkey
cat: can't open '/private': Permission denied\ncat: can't open '/gone': No such file or directory
touch: /new: Permission denied\n";
    assert_eq!(bench.output("run", "app", "stdout"), expected);
    assert_eq!(
        ["started", "healthy"].map(|it| bench.output("run", it, "stdout")),
        ["00\n", "08\n"]
    );
}

#[test]
fn files_are_merged_extended_and_included() {
    let bench = with_tools(
        r#"
include: [other/compose.yaml]
services:
  a:
    extends: { file: other/base.yaml, service: base }
    hostname: alpha
    working_dir: /app
    environment: { MODE: 0440, EMPTY: "", FROM_DOTENV: , UNSET: }
    extra_hosts: ["far:10.9.9.9"]
    links: ["b:bee"]
    profiles: [chosen]
    volumes: [./script:/app/run.sh, ./.env:/key, /:/rootfs]
    ports: [80]
    group_add: [6]
    entrypoint: ./run.sh"#,
    );
    bench.write("other/base.yaml", "services: { base: { image: tools, environment: [BASE=1, MODE=0], volumes: ['./data:/data'] } }");
    bench.write(
        "other/compose.yaml",
        "services: { b: { image: tools, command: ['echo $WHO'] }, c: { image: tools, scale: 0 } }",
    );
    bench.write("other/.env", "WHO=included");
    bench.write("other/data/file", "data\n");
    bench.write(".env", "FROM_DOTENV=yes");
    bench.write(
        "override.yaml",
        "services: { a: { ports: !reset [], group_add: !override [7], environment: [BASE=2], command: 'one \"two words\"' } }",
    );
    bench.write(
        "script",
        "#!/bin/sh\necho $2 $BASE $MODE ${EMPTY-no} $FROM_DOTENV ${UNSET-unset} $OF_IMAGE $HOSTNAME $(hostname) $HOME $PWD $(id -G)
         cat /data/file; stat -c %a /key; grep far /etc/hosts; busybox nslookup -type=a bee 127.0.0.11 | grep -c 172.18 > /proc/1/fd/1",
    );
    fs::set_permissions(bench.path(".env"), PermissionsExt::from_mode(0o600)).unwrap();
    fs::set_permissions(bench.path("script"), PermissionsExt::from_mode(0o755)).unwrap();
    import_and_run(&bench, "compose.yaml override.yaml --profile chosen --scale b=2");
    let expected =
        "two words 2 288 yes unset {x} alpha alpha /root /app 0 7\ndata\n600\n10.9.9.9 far\n2\n";
    assert_eq!(bench.output("run", "a", "stdout"), expected);
    assert_eq!(bench.output("run", "b1", "stdout"), "included\n");
}

#[test]
fn whatever_is_not_carried_over_is_named() {
    let bench = with_tools(
        "services:
           a: { image: tools, devices: [/dev/fuse], new_key: 1, deploy: { resources: {}, odd: 1 }, networks: [n],
                volumes: ['shared:/s', '/var/run/engine.sock:/e.sock', { type: volume, target: /v, volume: { subpath: x } }] }
           b: { image: tools, volumes: ['shared:/s'], network_mode: 'service:a', command: ['echo $NOT_SET_ANYWHERE'] }
           c: { image: tools }
models: { m: {} }",
    );
    let said = import_and_run(&bench, "compose.yaml").stderr;
    let written = fs::read_to_string(bench.path("made/scenario.yaml")).unwrap();
    let names = "`devices`|`new_key`|`deploy.resources`|`deploy.odd`|`networks` of a, c|own copy of `shared`|\
        engine.sock is left out|`volumes.volume`|`network_mode`|`NOT_SET_ANYWHERE`|`models`";
    for name in names.split('|') {
        assert!(said.contains(name) && written.contains(name), "{name} in:\n{said}");
    }
}

#[test]
fn hashes_empty_values_included_variables_and_repeated_hosts_mean_what_they_do_in_compose() {
    let bench = with_tools(
        r#"
include: [part/compose.yaml]
services:
  hash: { image: tools, entrypoint: "busybox echo --channel #general 'a #b'" }
  empty: { image: app, user: "", working_dir: "" }
  twice: { image: tools, extra_hosts: ["x=192.0.2.1", "x=::5"], command: [grep x /etc/hosts] }"#,
    );
    let base = Layer::base().file("etc/passwd", 0o644, 0, USERS).finish();
    let command = ["sh", "-c", "echo $(id -u) $PWD"];
    let config = json!({ "Cmd": command, "User": "postgres", "WorkingDir": "/app" });
    bench.write("app.tar", save("app:latest", &[base], config));
    bench.write("part/.env", "OF_PART=abc");
    let part =
        "services: { part: { image: tools, environment: [OF_PART], command: [echo $$OF_PART] } }";
    bench.write("part/compose.yaml", part);
    import_and_run(&bench, "compose.yaml");
    assert_eq!(
        ["hash", "empty", "part", "twice"].map(|host| bench.output("run", host, "stdout")),
        ["--channel #general a #b\n", "70 /app\n", "abc\n", "192.0.2.1 x\n::5 x\n"]
    );
}

#[test]
fn a_file_of_variables_sees_earlier_ones_and_the_services_own() {
    let bench = with_tools(
        "include: [part.yaml]
services:
  a: { image: tools, env_file: [first.env, second.env], environment: { USER_NAME: own }, command: [echo $$URL $$LAST $$PORT] }",
    );
    bench.write(
        "part.yaml",
        "services: { b: { image: tools, env_file: first.env, command: [echo $$PORT $$LAST] } }",
    );
    bench.write(
        "override.yaml",
        "services: { a: { env_file: [first.env, third.env] }, b: { env_file: third.env } }",
    );
    bench.write(".env", "SCHEME=pg");
    bench.write("first.env", "SCHEME=other\nUSER_NAME=other\nSERVER=db\nPORT=1");
    bench.write("second.env", "PORT=2\nURL=$SCHEME://$USER_NAME@${SERVER:-localhost}:$PORT");
    bench.write("third.env", "LAST=${SERVER:-none}");
    import_and_run(&bench, "compose.yaml override.yaml");
    let outputs = ["a", "b"].map(|host| bench.output("run", host, "stdout"));
    assert_eq!(outputs, ["pg://own@db:2 db 2\n", "1 db\n"]);
}

#[test]
fn an_image_never_stands_for_another_version_in_silence() {
    // The file, the stored name, the wanted one, the exit status and what is said.
    for (file, stored, wanted, status, said) in [
        ("redis.tar", "6.2", "redis:6.2", 0, None),
        ("redis.tar", "redis", "redis", 0, None),
        ("redis.tar", "6.2", "redis:7.4", 2, Some("found no image redis:7.4")),
        ("redis.tar", "redis", "redis:7.4", 0, Some("this tag or digest")),
        ("redis.tar", "redis:6.2", "redis@sha256:00", 0, Some("this tag or digest")),
        ("redis-7.4.tar", "6.2", "redis:7.4", 0, Some("this tag or digest")),
        ("images/redis.tar", "redis:6.2", "redis", 0, Some("though it has redis:6.2")),
    ] {
        let bench = Bench::default();
        let config = json!({ "Cmd": ["sh"] });
        bench.write(file, save(stored, &[Layer::base().finish()], config));
        bench.write("compose.yaml", format!("services: {{ a: {{ image: '{wanted}' }} }}"));
        let text = execute(bench.command(["import", "compose.yaml"]).env("PATH", "/nowhere"));
        let text = text.expect(status).stderr;
        assert!(said.map_or(!text.contains("`image`"), |it| text.contains(it)), "{wanted}: {text}");
    }
}

#[test]
fn what_is_left_out_of_mounts_subnets_and_commands_is_named() {
    let bench = with_tools(
        r#"
services:
  a: { image: tools, volumes: ['far:/far', 'ram:/ram'], tmpfs: '/first:noexec', domainname: d }
  b: { image: tools, entrypoint: "sh -c 'a && b'", command: "c; d" }
  c: { image: tools, command: 'printf "a\n"' }
volumes:
  far: { driver_opts: { type: nfs, o: addr=10.0.0.9, device: ':/data' } }
  ram: { driver_opts: { type: tmpfs, device: tmpfs, o: 'size=1m,uid=77' } }
networks: { default: { ipam: { config: [{ subnet: 10.1.0.0/16, ip_range: 10.1.5.0/24 }] } } }"#,
    );
    bench.write("more.yaml", "services: { a: { tmpfs: /second } }");
    let said = bench.tidelock("import compose.yaml more.yaml --out scenario.yaml").expect(0);
    let named = ["`far`", "noexec", "domainname", "ip_range", "b: its `;`", "c: its `\\`"];
    assert!(named.iter().all(|it| said.stderr.contains(it)), "{said:?}");
    assert!(!said.stderr.contains("entrypoint"), "{said:?}");
    let scenario = fs::read_to_string(bench.path("scenario.yaml")).unwrap();
    assert!(
        ["/first", "/second", "77:0", "1 MiB"].iter().all(|it| scenario.contains(it)),
        "{scenario}"
    );
}

#[test]
fn every_copy_of_what_was_shared_is_named() {
    let bench = with_tools("");
    bench.write("spool/out/file", "");
    for (a, b, is_shared) in [
        ("volumes: ['v:/x']", "volumes: ['w:/x']", false),
        ("volumes: ['./spool:/x:ro']", "volumes: ['./spool:/x:ro']", false),
        ("volumes: ['v:/x'], scale: 3", "", true),
        ("volumes: ['v:/x', 'v:/y']", "", true),
        ("volumes: ['./spool/out:/x']", "volumes: ['./spool:/x:ro']", true),
        ("volumes: ['./spool/out/file:/x']", "volumes: ['./spool/out/file:/x']", true),
    ] {
        let services =
            format!("services: {{ a: {{ image: tools, {a} }}, b: {{ image: tools, {b} }} }}");
        bench.write("compose.yaml", &services);
        let said = bench.tidelock("import compose.yaml --out scenario.yaml").expect(0).stderr;
        assert_eq!(said.contains("copy"), is_shared, "{services}\n{said}");
        fs::remove_file(bench.path("scenario.yaml")).unwrap();
    }
}

#[test]
fn mistakes_are_named_and_nothing_is_written() {
    let bench = with_tools("");
    for (services, expected) in [
        ("a: { image: absent }, b: { build: . }", "absent (for `a`)"),
        ("a: { image: '${TAG:?choose one}' }", "TAG is required: choose one"),
        ("a: { image: tools, user: stranger }", "has no user `stranger`"),
        ("a: { image: tools, depends_on: [b] }", "`b`, which is no service"),
        (
            "a: { image: tools, depends_on: { b: { condition: service_healthy } } }, b: { image: tools }",
            "no health check",
        ),
        ("a: { extends: b }, b: { extends: a }", "in a circle"),
        ("a: { image: tools, secrets: [key] }", "not among the top-level `secrets`"),
        ("a: { image: --help }", "can't be the name of an image"),
    ] {
        bench.write("compose.yaml", format!("services: {{ {services} }}"));
        bench.tidelock("import compose.yaml --out scenario.yaml").expect(2).says(expected);
        assert!(!bench.path("scenario.yaml").exists());
    }
    bench.tidelock("import compose.yaml --out tools.tar").expect(2).says("never overwrites");
}

/// No engine runs where the tests do, so scripts stand in for `docker save` and `podman save`.
#[test]
fn an_image_is_taken_from_the_first_engine_that_has_it() {
    let bench = with_tools("name: site\nservices: { a: { build: . }, b: { image: site-a } }");
    fs::rename(bench.path("tools.tar"), bench.path("in-engine")).unwrap();
    bench.write("bin/docker", "#!/bin/sh\necho junk; echo 'no such image' >&2; exit 1");
    bench
        .write("bin/podman", "#!/bin/sh\ntest \"$*\" = 'save site-a:latest' && /bin/cat in-engine");
    execute(Command::new("chmod").args(["-R", "+x"]).arg(bench.path("bin"))).expect(0);
    execute(bench.command(["import", "compose.yaml"]).env("PATH", bench.path("bin"))).expect(0);
    assert_eq!(bench.files("images"), [bench.path("images/site-a.tar")]);
    bench.tidelock("run scenario.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "b", "stdout"), "default\n");
}

#[test]
fn hosts_with_images_can_be_swept_and_debugged() {
    let bench = with_tools(
        "services: { a: { image: tools, volumes: [./suspect:/app/main], entrypoint: /app/main count }, b: { image: tools } }",
    );
    bench.compile("programs/suspect.c", &["-O0"]);
    import_and_run(&bench, "compose.yaml");
    bench.tidelock("sweep made/scenario.yaml --seeds 1..3 --jobs 2 --store store").expect(0);
    bench.tidelock("results store").expect(0).says(&bench.digest("run")[..12]);
    let gdb =
        "debug run --host a -- -nx -batch -ex break\tcount -ex continue -ex info\tsharedlibrary";
    let words = gdb.split(' ').map(|word| word.replace('\t', " "));
    execute(&mut bench.command(words)).expect(0).says("Breakpoint 1, count ()").says("/libc.so.6");
}

#[test]
fn volumes_and_binds_are_on_the_disk_wherever_they_lie() {
    let bench = with_tools(
        "services: { a: { image: tools, tmpfs: [/tmp, /var/run, /tmp/volume/memory],
                          volumes: [/tmp/volume, /var/run/volume, ./folder:/run/deep/bound, ./file:/tmp/file],
                          command: ['for f in /tmp/volume/x /run/volume/x /run/deep/bound/x /tmp/file /tmp/x /tmp/volume/memory/x;
                                     do echo . >> $$f; echo $$(cat $$f); done; busybox sync; sleep 99'] } }",
    );
    ["folder/other", "file"].iter().for_each(|it| bench.write(it, ""));
    bench.tidelock("import compose.yaml --out s.yaml").expect(0);
    let cuts = "faults: [{ do: crash, at: 10s, for: 1s }, { do: crash, at: 20s, for: 1s }]\n";
    bench.run(&(fs::read_to_string(bench.path("s.yaml")).unwrap() + cuts), "run", "").expect(0);
    let boot = |kept: &str| format!("{kept}\n").repeat(4) + ".\n.\n";
    assert_eq!(bench.output("run", "a", "stdout"), [".", ". .", ". . ."].map(boot).concat());
}

#[test]
fn each_boot_mounts_a_volume_at_its_own_place() {
    let bench = with_tools(
        "services: { a: { image: tools, volumes: [/above/volume],
                          command: ['echo . >> /above/volume/x; echo $$(cat /above/volume/x);
                                     busybox mv /above /old$$(busybox wc -l < /above/volume/x);
                                     echo /old*/*/*; busybox sync; sleep 99'] } }",
    );
    bench.tidelock("import compose.yaml --out s.yaml").expect(0);
    let cut = "faults: [{ do: crash, at: 10s, for: 1s }]\n";
    bench.run(&(fs::read_to_string(bench.path("s.yaml")).unwrap() + cut), "run", "").expect(0);
    assert_eq!(bench.output("run", "a", "stdout"), ".\n/old1/volume/x\n. .\n/old2/volume/x\n");
}

#[test]
fn volumes_and_binds_are_mount_points_as_on_linux() {
    const SCRIPT: &str = r#"
        try() { busybox "$@" 2>&1 | busybox sed 's/.*: //'; }
        : > new; : > data/inner; mkdir data/dir
        try mv new app.conf; try rm app.conf; try rmdir data; try mv data moved; try rmdir 'a b'
        try ln new data/link; try ln data/inner link; try ln app.conf link; try ln data/inner data/dir/link
        busybox awk -v here=$PWD 'index($5, here "/") { print substr($5, length(here) + 1) }' /proc/self/mountinfo"#;
    let bench = with_tools(
        "services: { a: { image: tools, working_dir: /app, command: [. /script], tmpfs: [/app/a b],
                          volumes: [./script:/script, ./script:/app/app.conf, /app/data] } }",
    );
    bench.write("script", SCRIPT);
    import_and_run(&bench, "compose.yaml");
    let mounts = "mkdir real empty; cd real; : > app.conf; mkdir data 'a b'; mount -t tmpfs x 'a b'
                  mount --bind ../script app.conf; mount --bind ../empty data; . ../script";
    let mut real = Command::new("unshare");
    real.args(["--map-root-user", "--mount", "sh", "-c", mounts]).current_dir(bench.path(""));
    let real = execute(&mut real).expect(0).says("busy").says("cross-device").stdout;
    assert_eq!(bench.output("run", "a", "stdout"), real);
}

#[test]
fn a_mount_that_is_named_through_a_link_hides_nothing_below_it() {
    let bench = with_tools(
        "services: { a: { image: tools, tmpfs: [/var/run], secrets: [key], command: [cat /run/secrets/key] } }\n\
         secrets: { key: { file: key } }",
    );
    bench.write("key", "found\n");
    import_and_run(&bench, "compose.yaml");
    assert_eq!(bench.output("run", "a", "stdout"), "found\n");
}

#[test]
fn a_user_can_write_only_where_a_container_lets_it() {
    let bench = with_tools(
        "services: { a: { image: tools, user: redis, volumes: [/data],
                          command: ['touch /tmp/x /run/x /var/tmp/x /run/lock/x /data/x 2>&1; true'] } }",
    );
    import_and_run(&bench, "compose.yaml");
    let expected = "touch: /run/x: Permission denied\ntouch: /var/tmp/x: No such file or directory
touch: /run/lock/x: No such file or directory\ntouch: /data/x: Permission denied\n";
    assert_eq!(bench.output("run", "a", "stdout"), expected);
}

/// As with `.:/app` and `/app/node_modules`.
#[test]
fn a_volume_inside_a_bind_shows_the_image() {
    let bench = with_tools(
        "services: { a: { image: tools, working_dir: /usr/share, volumes: [./tree:/usr, /usr/bin, /usr/lib, /usr/lib64, /usr/new],
                          command: ['echo * ../new/* ../bin/da*'] } }",
    );
    ["share/bound", "new/hidden", "bin/data"]
        .iter()
        .for_each(|it| bench.write(&format!("tree/{it}"), ""));
    import_and_run(&bench, "compose.yaml");
    assert_eq!(bench.output("run", "a", "stdout"), "bound ../new/* ../bin/dash\n");
}

#[test]
fn a_few_lines_of_variables_cannot_take_all_memory() {
    let bench = with_tools("services: { a: { image: tools, env_file: bomb } }");
    let doubled = (0..16).map(|it| format!("A{}=$A{it}$A{it}\n", it + 1));
    let copies = (0..1500).map(|it| format!("B{it}=$A16\n"));
    bench.write(
        "bomb",
        "A0=fifteen-letters\n".to_owned() + &String::from_iter(doubled.chain(copies)),
    );
    bench.tidelock("import compose.yaml").expect(2).says("out of all proportion");
    assert!(!bench.path("scenario.yaml").exists());
}

/// A stranger's run may name any path of this machine as its image.
#[test]
fn what_is_in_the_place_of_an_image_is_neither_waited_for_nor_shown() {
    let bench = with_tools("services: { a: { image: tools } }");
    import_and_run(&bench, "compose.yaml");
    bench.write("tools.tar", "private ".repeat(200));
    let ended = bench.tidelock("bundle run --out bundle").expect(2).says("no tar archive");
    assert!(!ended.stderr.contains("private"), "{}", ended.stderr);
    fs::remove_file(bench.path("tools.tar")).unwrap();
    execute(Command::new("mkfifo").arg(bench.path("tools.tar"))).expect(0);
    bench.tidelock("bundle run --out bundle").expect(2).says("no regular file");
}
