//! Real servers that meet a fault of the disk, and name its error in a log file of their own.

use tidelock_tests::Bench;
use tidelock_tests::contract::RUNS_ON;

/// Runs a `server` under a `load` that comes twice a second. It must give up, and pass once its `log` is listed.
/// Until then each failure must be a question that names the log.
fn check(server: &str, load: &str, fault: &str, log: Option<&str>) {
    let bench = Bench::default();
    bench.write(
        "script",
        format!("(sleep 3; while {load}; sleep 0.5; do :; done) > /dev/null 2>&1 &\n{server}"),
    );
    let run = |logs: &str, out: &str| {
        let host =
            format!("{{ {logs} processes: [{{ path: sh, args: /scenario/script, {RUNS_ON} }}] }}");
        let faults = format!("[{{ do: {fault}, at: 8s, for: 8s }}]");
        bench.run(
            &format!("general: {{ stop_time: 25s }}\nhosts: {{ db: {host} }}\nfaults: {faults}"),
            out,
            "",
        )
    };
    let mut ended = run("", ".tidelock-unlisted");
    if let Some(log) = log {
        let line = format!("logs: [\"{log}\"]");
        ended.expect(1).says(&line);
        let failures = bench.json(".tidelock-unlisted/manifest.json")["failures"].clone();
        assert!(
            failures.as_array().unwrap().iter().all(|failure| failure["undecided"] == true),
            "{failures}"
        );
        ended = run(&format!("{line},"), ".tidelock-listed");
    }
    ended.expect(0).says("after an error of the disk");
}

#[test]
fn redis() {
    let server = "exec redis-server --logfile redis.log --appendonly yes --appendfsync always";
    check(server, "head -c 5000 /dev/zero | redis-cli -x set k", "disk_full", Some("redis.log"));
}

#[test]
fn etcd() {
    check(
        "exec etcd --logger zap --log-outputs etcd.log",
        "etcdctl put k v",
        "io_error",
        Some("etcd.log"),
    );
}

/// Its processes send their messages to a collector on their standard errors. The first exits 5 s after its child's panic.
#[test]
fn postgresql() {
    let server = "PATH=$(echo /usr/lib/postgresql/*/bin | tr ' ' :):$PATH; [ -d data ] || initdb --auth trust data
exec postgres -D data -c unix_socket_directories=/tmp -c logging_collector=on -c log_filename=pg.log";
    let load = "psql -h /tmp postgres -c 'create table if not exists t (n int); insert into t values (1); checkpoint'";
    check(server, load, "failed_sync", None);
}

/// It makes its log its standard error.
#[test]
fn mariadb() {
    let server = r#"options="--no-defaults --datadir=$PWD/data --innodb-log-file-size=4M --innodb-buffer-pool-size=8M"
[ -d data ] || mariadb-install-db $options
exec mariadbd $options --socket=/tmp/socket --skip-grant-tables --log-error=$PWD/error.log"#;
    let load = "mariadb --no-defaults -S /tmp/socket test -e 'create table if not exists t (n int); insert into t values (1)'";
    check(server, load, "io_error", None);
}
