#!/bin/bash
# What goes wrong: the manual's `tidelock trace scenario run41 > run41.yaml`, typed in the scenario's folder, gives another digest if a
#   guest is a Python script there: Python lists its script's folder, and now finds the new file. Nothing says why.
# Promise: chaos.md#what-it-did; chaos.md: "That gives the same digest".
# Cause: crates/scenario/src/variant/mod.rs, Variant::text, has no mark by which crates/inputs could hide it, as it hides reports and captures.
# Fix: begin the text with a comment that marks it as an export, and hide such files from listings.
. "$(dirname "$0")/../lib/common.sh"
printf 'import json, time\nfor i in range(20): time.sleep(0.3)\n' > app.py
printf 'general: { stop_time: 20s }\nhosts: { a: { processes: [{ path: python3, args: /scenario/app.py }] } }\nchaos: true\n' > first.yaml
run first || unsure "the run didn't pass"
"$T" trace scenario first.run > ../home/away.yaml
(cd ../home && run away)
[ "$(field first digest)" = "$(field ../home/away digest)" ] || unsure "it differs from another folder too"
"$T" trace scenario first.run > beside.yaml; run beside
[ "$(field first digest)" = "$(field beside digest)" ] || broken "saved beside the original, as in the manual, the written-out scenario gives another digest"
sound "the digests agree"
