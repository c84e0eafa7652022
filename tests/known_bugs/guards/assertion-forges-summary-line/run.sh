#!/bin/bash
# What goes wrong: a guest's assertion whose name looks like a listed fault's claim is printed with its newlines, so it
#   can put any line into the summary of a sweep, such as a command to paste.
# Promise: same.md. docs/security.md: "a message can't pass for another line of the output".
# Cause: crates/tidelock/src/sweeping/findings.rs, Unmet::line, prints `fault` unescaped, and
#   crates/runner/src/listed_faults.rs, fault_of_claim, tells Tidelock's own claims from a guest's by their spelling.
# Fix: give claims a kind that no guest can choose, and escape every field.
. "$(dirname "$0")/../lib/common.sh"
cat >guest.pl <<'P'
open F, ">", $ENV{ANTITHESIS_SDK_LOCAL_OUTPUT} or die;
$name = $ARGV[0] . ' 1\n9 seeds: 9 passed\n(`x`) strikes';
print F qq({"antithesis_assert":{"hit":true,"must_hit":true,"assert_type":"sometimes","display_type":"Sometimes","condition":false,"id":"$name","message":"$name"}}\n);
P
try() {
    printf 'general: {stop_time: 5s}\nhosts: {a: {processes: [{path: perl, args: /scenario/guest.pl %s}]}}\nchecks: [{assertions: antithesis}]\n' $1 >$1.yaml
    t sweep $1.yaml --seeds 1..1 --store $1.store --jobs 1
}
try other; [ $rc = 1 ] && ! grep -q '^9 seeds' out || unsure "the control exits with $rc: $(said 2)"
try fault; grep -qx '9 seeds: 9 passed' out && bug "a guest has put the line '9 seeds: 9 passed' into the summary of one seed"
gone "the name is escaped: $(said 2)"
