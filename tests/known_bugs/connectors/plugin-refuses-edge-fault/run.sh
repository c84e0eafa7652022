#!/bin/bash
# A scenario with the manual's fault for a shared bottleneck, `{ do: link, edge: [0, 1], ... }`, runs by itself, but no pytest test can use it:
# it is refused for a `hosts` that the user never wrote.
# Cause: `fault` in crates/scenario/src/driver.rs gives `hosts` to every fault that has none, and an `edge` allows none.
# Fix: leave a fault with an `edge` as it is.
. "$(dirname "$0")/../../lib/common.sh"
cp -r "${TIDELOCK_SOURCE:?}/python" "$W/package"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
cat > calm.yaml <<'END'
general: { stop_time: 1 min }
network:
  graph:
    type: gml
    inline: |
      graph [ node [ id 0 ] node [ id 1 ]
        edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ]
        edge [ source 0 target 1 latency "40 ms" bandwidth "10 Mbit" ] ]
hosts: { a: { count: 2, network_node_id: 0..1, processes: [{ path: ping, args: -nc3 a0 }] } }
END
{ cat calm.yaml; echo 'faults: [{ do: link, edge: [0, 1], at: 1s, bandwidth: 1Mbit }]'; } > slow.yaml
printf '[pytest]\n' > pytest.ini
simulated() {
    printf 'import time, pytest\n@pytest.mark.tidelock("%s.yaml", seeds=1)\ndef test_it(): time.sleep(10)\n' $1 > test_$1.py
    PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "test_$1.py" > "$W/out" 2>&1
}
t run slow.yaml --out "$W/slow.run" || unsure "by itself it gives $rc: $(said)"
simulated calm || unsure "the control: $(said)"
simulated slow || bug "$(grep -m1 -o 'error: .*' "$W/out")"
gone "the test passes"
