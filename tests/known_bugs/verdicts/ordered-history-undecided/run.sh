#!/bin/bash
# What goes wrong: `order run` prints its command's history at the end, in one write, and that copy is judged too.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/client.sh <<'END'
echo 'history: {"type": "invoke", "f": "read"}'
sleep 1
echo 'history: {"type": "ok", "f": "read", "value": null}'
END
status() {
    cat > scenario/it.yaml <<END
general: { stop_time: 20s }
hosts:
  client: { processes: [{ path: sleep, args: 9 }] }
  test: { processes: [{ path: sh, args: [-c, '/dev/tidelock/order run client -- sh /scenario/client.sh'], may_order: true }] }
checks: [{ history: linearizable, $2 }]
END
    "$tidelock" run scenario/it.yaml --out "$1" > /dev/null 2>&1
    echo $?
}
[ "$(status control 'hosts: client')" = 0 ] || { echo "the control doesn't pass"; exit 2; }
case $(status all '') in
    0) exit 0 ;;
    1) echo "the check is undecided"; exit 1 ;;
    *) exit 2 ;;
esac
