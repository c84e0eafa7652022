#!/bin/bash
# Tiny seeds through a real fleet on this machine: sweep.sh [WORKERS] [SEEDS]
# For real machines, start the workers there, and give their logs to the last line.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo build --release
PATH=$PWD/target/release:$PATH
folder=$(mktemp -d)
ulimit -n "$(ulimit -Hn)"

coproc cluster { exec tidelock cluster "$folder" --workers "${1:-1000}"; }
trap 'kill $cluster_PID; wait; rm -rf "$folder"' EXIT
read -ru "${cluster[0]}" _

time tidelock sweep bench/tiny.yaml --seeds "1..${2:-100000}" --fleet "$folder/fleet.json" --store tiny
bench/sweep_waits.py "$folder"/worker*.log
