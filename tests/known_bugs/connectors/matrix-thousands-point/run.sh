#!/bin/bash
# In a matrix with semicolons and decimal commas, as a German spreadsheet saves it, the round trip `1.231` (1,231 ms) is read as 1.231 ms, with no word.
# The twin, `"1,231"` in a file with commas, is refused as unclear.
# Cause: `Row::round_trip` in crates/scenario/src/population/map.rs asks about a comma before three digits, but never about a point.
# Fix: if any cell has a decimal comma, refuse a cell with a point before three digits, or read it as thousands.
. "$(dirname "$0")/../../lib/common.sh"
cat > s.yaml <<'END'
general: { stop_time: 20s }
network: { graph: { type: matrix, file: pings.csv } }
hosts:
  a: { region: paris, processes: [{ path: ping, args: -nc1 b }] }
  b: { region: mcmurdo, processes: [{ path: "true" }] }
END
trip() {
    printf ';Paris;Oslo;McMurdo\nParis;;28,5;%s\nOslo;;;645,5\n' "$1" > pings.csv
    t run s.yaml --out "$W/$2.run"
    ms=$(sed -n 's/.*time=\([0-9.]*\) ms/\1/p' "$W/$2.run"/hosts/a/*.stdout 2> /dev/null)
}
trip 1231 control; [ "$ms" = 1231 ] || unsure "the control gives $rc, '$ms': $(said)"
trip 1.231 points
[ $rc = 2 ] && gone "refused: $(said 3)"
[ "$ms" = 1231 ] && gone "read as thousands"
[ $rc = 0 ] && bug "the round trip is $ms ms"
unsure "exit $rc: $(said)"
