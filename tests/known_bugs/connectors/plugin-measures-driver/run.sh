#!/bin/bash
# Under pytest, a measure with no `hosts` takes the test's own host for one of the system's. That host never prints the `to` line, so it misses every span,
# and a scenario that passes `reached: 99%..` by itself fails beside any test. It also adds its idle link to a `link` measure,
# so a scenario that fails a bound on the mean by itself passes beside a test.
# Cause: `add` in crates/scenario/src/driver.rs spares the driver the faults and duties of "all hosts", but copies `measures` as they are.
# Fix: give such a measure the other hosts, unless it is of lines that only the driver can print (`value`, `same_host`).
. "$(dirname "$0")/../../lib/common.sh"
cp -r "${TIDELOCK_SOURCE:?}/python" "$W/package"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
spread() {
    cat <<END
general: { stop_time: 1 min }
hosts:
  source: { processes: [{ path: echo, args: publish m1 }] }
  peer: { count: 3, processes: [{ path: sh, args: [-c, 'sleep 0.1; echo got m1'] }] }
measures: { spread: { from: 'publish (\w+)', to: 'got (\w+)'$1 } }
checks: [{ measure: spread, p99: ..2s, reached: 99%.. }]
END
}
spread '' > all.yaml; spread ', hosts: peer' > named.yaml
cat > traffic.yaml <<'END'
general: { stop_time: 1 min }
hosts:
  peer: { count: 2, processes: [{ path: ping, args: '-qn -i 0.2 -s 1000 peer{(index+1) % count}', expected_final_state: running }] }
measures: { sent: { link: up, between: 1s..9s } }
checks: [{ measure: sent, mean: ..70Kbit }]
END
printf '[pytest]\n' > pytest.ini
for name in all named traffic; do
    printf 'import time, pytest\n@pytest.mark.tidelock("%s.yaml", seeds=1)\ndef test_it(): time.sleep(10)\n' $name > test_$name.py
done
simulated() { PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "test_$1.py" > "$W/out" 2>&1; }
t run all.yaml --out "$W/all.run" || unsure "by itself the first gives $rc: $(said)"
t run traffic.yaml --out "$W/traffic.run"; [ $rc = 1 ] || unsure "by itself the second gives $rc: $(said)"
simulated named || unsure "the control: $(said)"
found=
simulated all || found+="a scenario that passes fails under pytest: $(grep -m1 '^failed' "$W/out"). "
simulated traffic && found+="One that breaks its bound on traffic passes."
[ -z "$found" ] || bug "$found"
gone "both verdicts are those without pytest"
