#!/bin/bash
# What goes wrong: two faults that one line sets off strike in the other order in the written scenario.
# The cause: triggers are ordered by the start of their `between`, and a strike is written with none.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

is_written_out() {
    cat > $1.yaml <<END
general: { stop_time: 10s }
hosts: { h: { processes: [{ path: sh, args: [-c, 'sleep 2; echo leader; sleep 1'] }] } }
chaos: true
faults:
  - { do: clock_skew, rate: 2%, on_output: leader, on_hosts: h, $2 }
  - { do: clock_jump, by: 1s, on_output: leader, $2 }
END
    simulate $1
    "$TIDELOCK" trace scenario $1.run > $1-again.yaml || unknown "no scenario was written"
    simulate $1-again
    [ $status = 0 ] || unknown "exit status $status"
    "$TIDELOCK" diff $1.run $1-again.run > /dev/null
}
is_written_out control '' || unknown "the control differs"
is_written_out windowed 'between: 1s..5s' || broken "the written scenario gives another digest"
fixed "it gives the same digest"
