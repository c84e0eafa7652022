#!/bin/bash
# What goes wrong: later seeds of a sweep read files that were overwritten after it began, and it passes.
# The cause: a link from elsewhere also changes a file's ctime, so with several links only its mtime and its folder are asked.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

echo 'cat /scenario/plugins/$(($(od -An -N1 -tu1 /dev/urandom) % 8))' > app
cat > s.yaml <<END
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/sh, args: /scenario/app }] } }
checks: [{ run: ./install }]
END
# The checker installs after the first seed, and spares the file which that has read.
cat > install <<END
#!/bin/sh
mkdir $WORK/done 2> /dev/null || exit 0
for n in \$(seq 0 7); do grep -rq "^old \$n\$" . || cp -p $WORK/new/\$n $WORK/project/plugins; done
END
chmod +x install
sweep() {
    rm -rf ../done ../old ../new plugins
    mkdir ../old ../new
    for n in {0..7}; do echo "old $n" > ../old/$n; echo "new $n" > ../new/$n; done
    cp "$2" ../old plugins
    sleep 0.1
    timeout 300 "$TIDELOCK" sweep s.yaml --seeds 1..16 --jobs 1 --store "../$1" > "../$1.log" 2>&1
}
sweep copied -a
grep -q 'changed since the sweep began' ../copied.log || unknown "the control didn't stop"
sweep linked -al && broken "the sweep passed with files of two builds"
grep -q 'changed since the sweep began' ../linked.log && fixed "the sweep stopped"
unknown "the sweep failed otherwise"
