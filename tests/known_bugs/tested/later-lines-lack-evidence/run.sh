#!/bin/bash
# An audit raises "invariants broken:", with one line for each problem. Only the first line is evidence, so once the stale cache is listed with
# `known add`, or allowed with the printed entry, a lost write passes too. The messages of numpy.testing, pydantic and psycopg have this form.
# Rust's `panic!("invariants broken:\n{problem}")` does the same.
# Cause: `read_on` in crates/runner/src/passages/stacks.rs starts with `is_first = !has_traceback`, so after a traceback it takes only causes, even if the
# lines are indented. With no stack after it, `words_of` cuts a message at its last indented line, which drops Rust's.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
[ -x /usr/bin/python3 ] || unsure "no Python"
cat > db.py <<'END'
gap, problem = open("/scenario/problem").read().split("|")
def audit():
    assert not problem, "invariants broken:" + gap + problem
audit()
END
scenario() { printf 'general: { stop_time: 5s }\nhosts:\n  db:\n    processes: [{ path: /usr/bin/python3, args: /scenario/db.py }]\n'; }
scenario > s.yaml
# Gives the status of a night with another problem than the listed one.
nights() {
    printf "$2|the cache is stale" > problem
    t sweep s.yaml --seeds 1..1 --store "$W/$1-mon.store"; [ $rc = 1 ] || unsure "the first night gives $rc: $(said)"
    t known add "$W/$1.yaml" "$W/$1-mon.store" || unsure "known add: $(said)"
    t sweep s.yaml --seeds 2..2 --store "$W/$1-tue.store" --known "$W/$1.yaml" || unsure "the known bug alone gives $rc: $(said)"
    t run s.yaml --out "$W/$1.run"
    { scenario; echo '    allow:'; grep -o '{ program: .*}' "$W/out" | sed 's/^/      - /'; } > allowed.yaml
    t run allowed.yaml --out "$W/$1-allowed.run" || unsure "the allowed bug alone gives $rc: $(said 3)"
    printf "$2|a confirmed write is lost" > problem
    t run allowed.yaml --out "$W/$1-other.run"; allowed=$rc
    t sweep s.yaml --seeds 3..3 --store "$W/$1-wed.store" --known "$W/$1.yaml"
}
nights one ' '
[ $rc$allowed = 11 ] || unsure "on one line, the new bug gives $rc when known and $allowed when allowed"
nights two '\n  - '
[ $rc = 0 -o $allowed = 0 ] && bug "the lost write gives $rc with the stale cache known, and $allowed with it allowed: $(said 2)"
[ $rc$allowed = 11 ] || unsure "it gives $rc and $allowed: $(said)"
gone "the second line tells the bugs apart"
