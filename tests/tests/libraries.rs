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

/// What `source` prints with this environment, on Linux and in a run, if the two agree.
fn printed_alike(bench: &Bench, source: &str, libraries: &str, environment: &str) -> String {
    bench.write("program.c", format!("#include <dlfcn.h>\n#include <stdio.h>\n{source}"));
    shell(bench, &format!("cc -D_GNU_SOURCE -o program program.c {libraries}")).expect(0);
    let arguments = format!("{environment} /scenario/program");
    bench.write("scenario.yaml", tidelock_tests::alone("/usr/bin/env", &arguments));
    let native = with_libraries(bench, &format!("env {environment} ./program")).expect(0).stdout;
    with_libraries(bench, "rm -rf run; $0 run scenario.yaml --out run").expect(0);
    with_libraries(bench, "$0 replay run --no-fast-path").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), native);
    native
}

#[test]
fn the_search_path_outranks_the_cache() {
    let bench = machine("");
    add_library(&bench, "libz.so.1", "char *zlibVersion() { return \"local\"; }", "");
    let source = "int outer(); char *zlibVersion(); int main() { outer(), puts(zlibVersion()); }";
    let libraries = "local/libouter.so.1 local/libz.so.1";
    assert_eq!(printed_alike(&bench, source, libraries, ""), "local\n");
    let path = "LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu";
    assert_ne!(printed_alike(&bench, source, libraries, path), "local\n");
}

#[test]
fn a_library_that_is_opened_by_its_name_knows_its_place_and_so_do_its_needs() {
    let bench = machine("");
    let source = "int outer(); int top() { return outer(); }";
    add_library(&bench, "private/libtop.so", source, "local/libouter.so.1");
    let program = |name: &str| {
        format!(
            r#"int main() {{
                Dl_info place;
                int (*outer)(void) = dlsym(dlopen("{name}", RTLD_NOW), "outer");
                dladdr(outer, &place), printf("%d in %s", outer(), place.dli_fname);
            }}"#
        )
    };
    for (name, environment) in [
        ("libouter.so.1", ""),
        ("/usr/local/lib/private/libtop.so", ""),
        ("libouter.so.1", "LD_PRELOAD=libopened.so.2:libouter.so.1"),
    ] {
        let printed = printed_alike(&bench, &program(name), "", environment);
        assert_eq!(printed, "11 in /usr/local/lib/libouter.so.1");
    }
}

#[test]
fn a_search_within_a_search_finds_the_same_code_or_stops_by_name() {
    let bench = machine("");
    let source = r#"#include <dlfcn.h>
        char *getenv(char *); int found;
        __attribute__((constructor)) void start() { found = !!dlopen(getenv("NAME"), RTLD_NOW); }"#;
    add_library(&bench, "libnesting.so", source, "-fPIC");
    let program = r#"int main() {
        printf("%d", *(int *)dlsym(dlopen("libnesting.so", RTLD_NOW), "found"));
    }"#;
    assert_eq!(printed_alike(&bench, program, "", "NAME=libopened.so.2"), "1");
    // The path of this one is longer than any that the linker tries.
    shell(&bench, "mkdir -p local/glibc-hwcaps/x86-64-v2").expect(0);
    add_library(&bench, "glibc-hwcaps/x86-64-v2/libfar.so", "int far;", "");
    for name in ["libfar.so", "libz.so.1"] {
        let arguments = format!("NAME={name} /scenario/program");
        bench.write("scenario.yaml", tidelock_tests::alone("/usr/bin/env", &arguments));
        let ended = with_libraries(&bench, "rm -rf run; $0 run scenario.yaml --out run");
        ended.expect(3).says(name);
    }
}

#[test]
fn a_search_within_a_search_never_takes_the_cache_for_the_search_path() {
    let bench = machine("");
    let source = r#"#include <dlfcn.h>
        void *found;
        __attribute__((constructor)) void start() { found = dlopen("libopened.so.2", RTLD_NOW); }"#;
    add_library(&bench, "libnesting.so", source, "-fPIC");
    let program = r#"int main() {
        int (*opened)(void) = dlsym(*(void **)dlsym(dlopen("libnesting.so", RTLD_NOW), "found"), "opened");
        printf("%d", opened());
    }"#;
    let path = "LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu:/usr/local/lib/private";
    assert_eq!(printed_alike(&bench, program, "", path), "2");
    add_library(&bench, "private/libopened.so.2", "int opened() { return 3; }", "");
    assert_eq!(with_libraries(&bench, &format!("{path} ./program")).expect(0).stdout, "3");
    let ended = with_libraries(&bench, "rm -rf run; $0 run scenario.yaml --out run");
    ended.expect(3).says("libopened.so.2");
}

#[test]
fn a_library_that_is_found_by_a_search_within_a_search_knows_its_place() {
    let bench = machine("");
    let source = r#"#include <dlfcn.h>
        void *found;
        __attribute__((constructor)) void start() { found = dlopen("libouter.so.1", RTLD_NOW); }"#;
    add_library(&bench, "libnesting.so", source, "-fPIC");
    let program = r#"int main() {
        int (*outer)(void) = dlsym(*(void **)dlsym(dlopen("libnesting.so", RTLD_NOW), "found"), "outer");
        Dl_info place;
        dladdr(outer, &place), printf("%d %s", outer(), place.dli_fname);
    }"#;
    assert_eq!(printed_alike(&bench, program, "", ""), "11 /usr/local/lib/libouter.so.1");
}

#[test]
fn a_constructor_opens_its_neighbour_in_a_directory_with_a_long_name() {
    let (bench, directory) = (machine(""), "glibc-hwcaps/x86-64-v2");
    let source = r#"#include <dlfcn.h>
        void *found;
        __attribute__((constructor)) void start() { found = dlopen("libfar.so", RTLD_NOW); }"#;
    shell(&bench, &format!("mkdir -p local/{directory}")).expect(0);
    add_library(&bench, &format!("{directory}/libfar.so"), "int far;", "");
    add_library(&bench, &format!("{directory}/libnesting.so"), source, "-fPIC");
    let program = r#"int main() {
        Dl_info place;
        dladdr(dlsym(*(void **)dlsym(dlopen("libnesting.so", RTLD_NOW), "found"), "far"), &place);
        printf("%s", place.dli_fname);
    }"#;
    let printed = printed_alike(&bench, program, "", "");
    assert_eq!(printed, format!("/usr/local/lib/{directory}/libfar.so"));
}

#[test]
fn a_host_may_open_any_number_of_libraries_one_after_another() {
    let bench = machine("");
    let build = "for n in $(seq 100); do name=lib$(printf %0200d $n).so
        sed \"s/lib0\\{200\\}.so/$name/\" local/need > local/$name
        sed \"s/lib0\\{200\\}.so/$name/\" local/top > local/libtop$n.so; done";
    let need = format!("lib{:0200}.so", 0);
    add_library(&bench, &need, "int need;", "");
    let top = format!(
        "mv local/{need} local/need; cc -shared -o local/top local/source.c -Wl,--no-as-needed local/need"
    );
    shell(&bench, &format!("{top}; {build}")).expect(0);
    let program = r#"int main() {
        char name[20]; int opened = 0;
        for (int n = 1; n <= 100; n++) sprintf(name, "libtop%d.so", n), opened += !!dlopen(name, RTLD_NOW);
        printf("%d", opened);
    }"#;
    assert_eq!(printed_alike(&bench, program, "", ""), "100");
}

#[test]
fn a_search_within_a_search_is_not_spoilt_by_what_another_process_has_opened() {
    let bench = machine("");
    let source = r#"#include <dlfcn.h>
        int fork(void), execl(), wait(int *), found;
        __attribute__((constructor)) void start() {
            if (!fork()) execl("/proc/self/exe", "program", "other", (char *)0);
            wait(0), found = !!dlopen("libopened.so.2", RTLD_NOW);
        }"#;
    add_library(&bench, "libnesting.so", source, "-fPIC -w");
    let program = r#"int main(int count) {
        if (count > 1) return !dlopen("libopened.so.2", RTLD_NOW);
        printf("%d", *(int *)dlsym(dlopen("libnesting.so", RTLD_NOW), "found"));
    }"#;
    assert_eq!(printed_alike(&bench, program, "", ""), "1");
}

#[test]
fn filters_and_whole_paths_are_not_taken_for_searches_within_a_search() {
    let bench = machine("");
    add_library(&bench, "libfilter.so", "int outer() { return 0; }", "-Wl,-F,libouter.so.1");
    let program = r#"int outer(); int main() {
        printf("%d %d", outer(), !!dlsym(RTLD_DEFAULT, "inflate"));
    }"#;
    let preload = "LD_PRELOAD=libopened.so.2:/usr/lib/x86_64-linux-gnu/libz.so.1";
    assert_eq!(printed_alike(&bench, program, "local/libfilter.so", preload), "11 1");
}

#[test]
fn a_build_for_newer_processors_outranks_the_plain_one() {
    let bench = machine("");
    shell(&bench, "mkdir -p local/glibc-hwcaps/x86-64-v2").expect(0);
    add_library(&bench, "glibc-hwcaps/x86-64-v2/libopened.so.2", "int opened() { return 3; }", "");
    let program = r#"int opened(), outer(); int main() { printf("%d %d", opened(), outer()); }"#;
    let libraries = "local/libopened.so.2 local/libouter.so.1";
    assert_eq!(printed_alike(&bench, program, libraries, ""), "3 11");
}
