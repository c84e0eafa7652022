#!/bin/bash
# A store's writer adds a layer that names a seed which nobody has asked for, and guesses at a file that
# only this seed's guest reads. The sweep goes on only if the guess is right.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
scenario() { echo "{general: {stop_time: 1s}, hosts: {a: {processes: [{path: /bin/sh, args: [-c, '$1']}]}}}"; }
run() { rm -rf out; "$tidelock" run "$@" --workers 1 --out out > /dev/null 2>&1; }
# A run's manifest has the hashes of what it read.
hash() {
    printf %s "$1" > text; scenario 'cat /scenario/text' > hash.yaml; run hash.yaml
    python3 -c 'import json; print(json.load(open("out/manifest.json"))["inputs"]["/scenario/text"]["content"]["blake3"])'
}
printf 1234 > pin
scenario '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || cat /scenario/pin' > s.yaml
for seed in {1..40}; do
    run s.yaml --seed $seed || exit 2
    if grep -q /scenario/pin out/manifest.json; then reads=$seed; else asked=$seed; fi
    [ "$reads" ] && [ "$asked" ] && break
done
"$tidelock" sweep s.yaml --seeds "$asked" --jobs 1 --store store || exit 2
for guess in 1234 4321; do
    cp -r store "$guess"
    layer='{"seeds":['$reads'],"listing":{"/scenario/pin":{"content":{"blake3":"'$(hash $guess)'"}}}}'
    printf '%s\n"%s"\n' "$layer" "$(hash "$layer")" > "$(echo "$guess"/inputs/*)/1.json"
    printf %s $guess > "$guess/cache/contents/$(hash $guess)"
    "$tidelock" sweep s.yaml --seeds "$asked" --jobs 1 --store "$guess"
    statuses+=($?)
done
[ "${statuses[0]}" = "${statuses[1]}" ] || { echo "the sweep tells a right guess from a wrong one: ${statuses[*]}"; exit 1; }
