#!/bin/bash
# A store's writer adds a layer with a guess at a file that no guest reads. The sweep goes on only if it is right.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
scenario() { echo "{general: {stop_time: 1s}, hosts: {a: {processes: [{path: /bin/cat, args: [$1]}]}}}"; }
# A run's manifest has the hashes of what it read.
hash() {
    printf %s "$1" > text; scenario /scenario/text > hash.yaml; rm -rf hash.run
    "$tidelock" run hash.yaml --workers 1 --out hash.run > /dev/null 2>&1
    python3 -c 'import json; print(json.load(open("hash.run/manifest.json"))["inputs"]["/scenario/text"]["content"]["blake3"])'
}
printf 1234 > pin; scenario /dev/null > s.yaml
"$tidelock" sweep s.yaml --seeds 1 --jobs 1 --store store || exit 2
for guess in 1234 4321; do
    cp -r store "$guess"
    layer='{"seeds":[1],"listing":{"/scenario/pin":{"content":{"blake3":"'$(hash $guess)'"}}}}'
    printf '%s\n"%s"\n' "$layer" "$(hash "$layer")" > "$(echo "$guess"/inputs/*)/1.json"
    printf %s $guess > "$guess/cache/contents/$(hash $guess)"
    "$tidelock" sweep s.yaml --seeds 1..2 --jobs 1 --store "$guess"
    statuses+=($?)
done
[ "${statuses[0]}" = "${statuses[1]}" ] || { echo "the sweep tells a right guess from a wrong one: ${statuses[*]}"; exit 1; }
