//! The assertions of Java's archives in Antithesis's catalog must be reached. The SDK is a stub with the real one's signatures.

use std::process::Command;

use tidelock_tests::{Bench, Ended, execute};

const SDK: &str = "package com.antithesis.sdk;
public class Assert {
    public static void always(boolean condition, String message, Object details) {}
    public static void alwaysOrUnreachable(boolean condition, String message, Object details) {}
    public static void sometimes(boolean condition, String message, Object details) { always(condition, message, details); }
    public static void reachable(String message, Object details) {}
    public static void unreachable(String message, Object details) {}
    public static <T extends Number> void alwaysLessThan(T left, T right, String message, Object details) {}
    public static void sometimesAll(java.util.Map<String, Boolean> conditions, String message, Object details) {}
}";
const HELD: &str = r#"{"antithesis_assert":{"hit":true,"must_hit":true,"assert_type":"always","message":"held","condition":true}}"#;
const PLAIN: &str = "jar cf catalog/app.jar -C classes .";

/// Compiles a method with this `body`, lays it into `catalog` by the script `packs`, and sweeps a host that asserts only `held`.
fn sweep(body: &str, packs: &str) -> Ended {
    let bench = Bench::default();
    bench.write("Assert.java", SDK);
    let app = format!(
        r#"import static com.antithesis.sdk.Assert.*; import java.util.*;
        class App {{
            static final String NAME = "a constant"; static double share; long count;
            Object with(Object... all) {{ return all; }}
            void work(int n, long[] sums, String text) {{ always(n > 0, "held", null); {body} }}
        }}"#
    );
    bench.write("App.java", app);
    let build = format!("mkdir catalog && javac -encoding UTF-8 -d classes *.java && {packs}");
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    bench.write("held", format!("{HELD}\n"));
    bench.write(
        "s.yaml",
        "general: { stop_time: 1s }
hosts:
  h:
    files: { /opt/antithesis/catalog: { bind: catalog } }
    processes: [{ path: sh, args: [-c, 'cat /scenario/held >> $ANTITHESIS_SDK_LOCAL_OUTPUT'] }]
checks: [{ assertions: antithesis }]",
    );
    bench.tidelock("sweep s.yaml --seeds 1..2 --jobs 1 --store store")
}

#[test]
fn the_message_is_found_whatever_computes_the_other_arguments() {
    let body = r#"
        always(text.equals("decoy"), "among other texts", Map.of("decoy", "decoy " + n));
        sometimes(n > 1 && sums[0] < 2, "between branches", n > 3 ? "decoy" : with(n == 2 || share > 1));
        reachable(NAME, with(count++, sums[n] += 2, share *= n, (float) count, new int[n][3], count << n, n += 999));
        alwaysLessThan(n, 7, "compared é", switch (n) { case 1, 2, 3 -> "decoy"; default -> switch (text) { case "decoy" -> 1; default -> 2; }; });
        try { n /= n; } catch (RuntimeException error) { sometimesAll(Map.of("decoy", true), "in a handler", (Runnable) () -> reachable("in a lambda", text)); }
    "#;
    let mut ended = sweep(body, PLAIN).expect(1).says("1 of 7");
    for message in [
        "among other texts",
        "between branches",
        "a constant",
        "compared é",
        "in a handler",
        "in a lambda",
    ] {
        ended = ended.says(message);
    }
    assert!(!ended.stdout.contains("decoy") && !ended.stdout.contains("must_reach"), "{ended:?}");
}

#[test]
fn an_archive_passes_if_all_that_must_be_reached_was() {
    let optional = r#"unreachable("never", null); alwaysOrUnreachable(true, text, null);"#;
    sweep(optional, PLAIN).expect(0);
}

#[test]
fn a_class_is_found_however_it_is_packed() {
    for packs in [
        "cp -r classes catalog",
        "jar cf0 lib.jar -C classes . && jar cf web.war lib.jar && jar cf catalog/all.ear web.war",
        "jar cf app.jar -C classes . && cat s* app.jar > catalog/launched.jar",
        "jar cf blob -C classes . && mkdir catalog/lib && ln -s /opt/antithesis/catalog/blob catalog/lib/app.jar && mv blob catalog",
    ] {
        let packs = format!("echo '#!/bin/sh' > script && {packs}");
        sweep(r#"reachable("left out", null);"#, &packs).expect(1).says("left out");
    }
}

#[test]
fn what_cannot_be_read_is_no_pass() {
    for (body, packs) in [
        ("reachable(text, null);", PLAIN),
        (r#"reachable(n > 0 ? "other" : "held", null);"#, PLAIN),
        (
            "java.util.function.BiConsumer<String, Object> it = com.antithesis.sdk.Assert::reachable;",
            PLAIN,
        ),
        ("count++;", r"sed -i 's/count/\xffount/' classes/App.class && cp -r classes catalog"),
        ("", "truncate -s -9 classes/App.class && jar cf catalog/app.jar -C classes ."),
    ] {
        sweep(body, packs).expect(1).says("must_reach");
    }
}
