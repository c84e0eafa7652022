#!/bin/bash
# What goes wrong: Node.js fills 300 MiB of WebAssembly memory in a container with a limit of 128 MiB, and the run passes.
# The promise: the run stops with MemoryLimit once its processes have written to more; only stacks and files count for nothing.
# The cause: the footprint follows only is_committed() mappings, and a MAP_NORESERVE reservation of over 4 GiB is SPARSE for ever,
# also the parts that mprotect opens. Any allocator or runtime that reserves like this escapes the limit.
# A fix: now that first stores are counted, follow SPARSE mappings too, but for stacks.
tidelock=$(realpath "$1"); dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
export XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state
unsure() { echo "can't tell: $*"; exit 2; }
simulate() { rm -rf r; "$tidelock" run s.yaml --out r > out 2>&1; status=$?; }
node=$(command -v node) || unsure "it needs Node.js"
try() {
    echo "{ general: { stop_time: 9s }, hosts: { a: { processes: [{ path: $node, args: [-e, 'new Uint8Array($1).fill(1)'], container: { memory_limit: 128 MiB } }] } } }" > s.yaml
    simulate
}
try "300 << 20"
grep -q MemoryLimit out || unsure "the control exited with $status"
try "new WebAssembly.Memory(Object.fromEntries([[\"initial\", 4800]])).buffer"
[ $status = 0 ] && { echo "present: 300 MiB fit a limit of 128"; exit 1; }
grep -q MemoryLimit out || unsure "$(cat out)"
echo gone
