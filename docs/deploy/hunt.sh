#!/usr/bin/env bash
# hunt.sh SCENARIO OUT [ARGUMENTS OF `tidelock hunt`...]
#
# A hunt as a step of any CI. It leaves OUT/report.html, OUT/results.xml and, if a run failed, OUT/failure.html and OUT/failure.bundle.
# Each further kind of failure gets an OUT/seed-N.bundle.
# Its exit status is the hunt's.
set -euo pipefail
tidelock=${TIDELOCK:-tidelock} scenario=$1 out=$2
shift 2
command -v jq > /dev/null || { echo "error: this script needs jq" >&2; exit 2; }
for name in report.html results.jsonl results.xml failure.html failure.bundle; do
    if [ -e "$out/$name" ] || [ -L "$out/$name" ]; then echo "error: $out/$name already exists" >&2; exit 2; fi
done
known=() previous=
for argument in "$@"; do
    if [ "$previous" = --known ]; then known+=(--known "$argument"); elif [[ $argument == --known=* ]]; then known+=("$argument"); fi
    previous=$argument
done
"$tidelock" doctor "$scenario"
mkdir -p "$out"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
status=0
"$tidelock" hunt "$scenario" --store "$work/store" "$@" || status=$?
if [ "$status" = 2 ]; then exit 2; fi

# What the hunt has found must not be lost if a later step fails.
trap 'trap - EXIT; echo "The store is kept in $work/store" >&2; exit $((status ? status : 4))' ERR
"$tidelock" report "$work/store" "${known[@]}" --out "$out/report.html"
"$tidelock" results "$work/store" "${known[@]}" --json --junit "$out/results.xml" > "$out/results.jsonl" || true
if [ "$status" = 0 ]; then exit 0; fi

# Prints the command that shows the failure of the bundle $1 again.
# A check's failure that has no time may be a checker's. A replay without checkers tells.
replay() {
    local is_timeless='any(.failures[]; .at_ns == null and (.signature | startswith("check ")))' option=
    if jq --exit-status "$is_timeless" "$work/$1.run/manifest.json" > /dev/null &&
        [[ $("$tidelock" replay "$out/$1" < /dev/null 2> /dev/null || true) == *--allow-checkers* ]]; then
        option=' --allow-checkers'
    fi
    echo "tidelock replay $1$option"
}

read -r seed digest branches < <(
    jq --slurp --raw-output '
        def is_smallest: . as $run | any(.findings[]?; .standing != "ongoing" and [.smallest | .seed_text, .digest] == [$run.seed_text, $run.digest]);
        map(select(.outcome != "passed")) | sort_by(.undecided == true, .standing == "ongoing", .outcome != "failed", (is_smallest | not))[0] // {} |
        "\(.seed_text // "") \(.digest // "") \(.branches // [] | map("+") | join(""))"' "$out/results.jsonl"
)
if [ -n "$seed" ]; then
    "$tidelock" fetch "$work/store" --seed "$seed" --digest "$digest" --out "$work/failure.bundle.run" --bundle "$out/failure.bundle"
    "$tidelock" report "$work/failure.bundle.run" --out "$out/failure.html"
    echo "To see it again on any machine: $(replay failure.bundle)"
fi

# The commands in results.xml need the store. So each case gets one that replays a bundle of its smallest run.
command='^(.*>)?tidelock fetch .* --seed ([0-9]+)( --digest ([0-9a-f]+))? --out [^ ]+ &amp;&amp; tidelock replay [^<]+(.*)$'
while IFS= read -r line; do
    if ! [[ $line =~ $command ]]; then printf '%s\n' "$line"; continue; fi
    opening=${BASH_REMATCH[1]} its_seed=${BASH_REMATCH[2]} its_digest=${BASH_REMATCH[4]} closing=${BASH_REMATCH[5]}
    if [ -z "$opening" ]; then printf '%s' "${closing:+$closing$'\n'}"; continue; fi
    bundle=seed-$its_seed${its_digest:+-$its_digest}.bundle
    # Only the command for a branch has a digest.
    if [ "$its_seed $its_digest" = "$seed ${branches:+${digest:0:12}}" ]; then bundle=failure.bundle; fi
    if [ ! -e "$work/$bundle.run" ] && [ "$bundle" != failure.bundle ]; then
        "$tidelock" fetch "$work/store" --seed "$its_seed" ${its_digest:+--digest "$its_digest"} --out "$work/$bundle.run" --bundle "$out/$bundle" >&2
    fi
    printf '%s\n' "$opening$(replay "$bundle")$closing"
done < "$out/results.xml" > "$work/results.xml"
cp "$work/results.xml" "$out/results.xml"
# Two runs of one seed that differ are compared in the store.
if grep -q 'tidelock fetch ' "$out/results.xml"; then trap - EXIT; echo "The store is kept in $work/store" >&2; fi
exit "$status"
