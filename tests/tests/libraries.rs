//! Guests find the libraries that `/etc/ld.so.cache` names, yet depend only on those that they use.

use std::process::Command;

use tidelock_tests::{Bench, Ended, binary, execute};

const PROGRAM: &str = r#"
#include <dlfcn.h>
#include <stdio.h>
int outer(void);
int main(void) {
    Dl_info place;
    dladdr(dlsym(RTLD_DEFAULT, "outer"), &place);
    int (*opened)(void) = dlsym(dlopen("libopened.so.2", RTLD_NOW), "opened");
    void *shadow = dlsym(dlopen("libz.so.1", RTLD_NOW), "shadow");
    void *system = dlsym(dlopen("/usr/lib/x86_64-linux-gnu/libz.so.1", RTLD_NOW), "inflate");
    printf("%d in %s, %d, %d %d", outer(), place.dli_fname, opened(), !!shadow, !!system);
    printf(", %p\n", dlopen("libabsent.so.1", RTLD_NOW));
}"#;

const PRINTED: &str = "11 in /usr/local/lib/libouter.so.1, 2, 1 1, (nil)\n";

fn shell(bench: &Bench, script: &str) -> Ended {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", script]).arg(binary("tidelock"));
    execute(command.current_dir(bench.path("")))
}

/// Runs `script` on a machine whose `/usr/local/lib` is `local`, after `ldconfig`.
fn with_libraries(bench: &Bench, script: &str) -> Ended {
    let install = "mount --bind local /usr/local/lib; mount -t tmpfs none /var/cache/ldconfig; \
                   /sbin/ldconfig -X -C local/cache; mount --bind local/cache /etc/ld.so.cache";
    shell(bench, &format!("{install}; {script}"))
}

fn add_library(bench: &Bench, path: &str, source: &str, flags: &str) {
    bench.write("local/source.c", source);
    let build = format!("cc -shared -o local/{path} -Wl,-soname,$(basename {path}) local/source.c");
    shell(bench, &format!("mkdir -p local/private; {build} {flags}")).expect(0);
}

fn machine(command: &str) -> Bench {
    let bench = Bench::default();
    add_library(&bench, "private/libinner.so", "int inner() { return 10; }", "");
    let to_inner = "local/private/libinner.so '-Wl,-rpath,$ORIGIN/private'";
    add_library(
        &bench,
        "libouter.so.1",
        "int inner(); int outer() { return inner() + 1; }",
        to_inner,
    );
    add_library(&bench, "libopened.so.2", "int opened() { return 2; }", "");
    add_library(&bench, "libz.so.1", "int shadow;", "");
    bench.write("program.c", PROGRAM);
    shell(&bench, "cc -D_GNU_SOURCE -o program program.c local/libouter.so.1").expect(0);
    let scenario = tidelock_tests::alone("/bin/sh", &format!("-c '{command}'"));
    bench.write("scenario.yaml", scenario.replace("{ processes", "{ user: root, processes"));
    bench
}

#[test]
fn libraries_are_found_as_on_linux_and_unused_ones_change_nothing() {
    let bench = machine("/scenario/program");
    assert_eq!(with_libraries(&bench, "./program").expect(0).stdout, PRINTED);
    with_libraries(&bench, "$0 run scenario.yaml --out before").expect(0);
    assert_eq!(bench.output("before", "host", "stdout"), PRINTED);

    add_library(&bench, "libunused.so.1", "int unused;", "");
    with_libraries(&bench, "$0 run scenario.yaml --out after; $0 replay before").expect(0);
    assert_eq!(bench.digest("before"), bench.digest("after"));

    with_libraries(&bench, "$0 bundle before --out before.bundle").expect(0);
    bench.tidelock("replay before.bundle").expect(0);
    bench.tidelock("replay before").expect(2).says("libouter.so.1");
}

#[test]
fn ldconfig_reads_the_whole_cache_and_can_replace_it() {
    let bench = machine(
        "/sbin/ldconfig -p | grep -c libopened; mkdir /new; mv /usr/local/lib/libouter.so.1 \
         /usr/local/lib/private /new; /sbin/ldconfig /new; /scenario/program",
    );
    with_libraries(&bench, "$0 run scenario.yaml --out run").expect(0);
    let expected = format!("1\n{}", PRINTED.replace("/usr/local/lib", "/new"));
    assert_eq!(bench.output("run", "host", "stdout"), expected);
}

#[test]
fn a_cache_that_is_rewritten_in_place_counts_whatever_the_date() {
    let bench = machine(
        "mkdir /new; mv /usr/local/lib/libouter.so.1 /usr/local/lib/private /new; \
         /sbin/ldconfig -C /tmp/cache /new; date -s @$(stat -c %Z /etc/ld.so.cache) > /dev/null; \
         cat /tmp/cache > /etc/ld.so.cache; /scenario/program",
    );
    with_libraries(&bench, "$0 run scenario.yaml --out run").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), PRINTED.replace("/usr/local/lib", "/new"));
}
