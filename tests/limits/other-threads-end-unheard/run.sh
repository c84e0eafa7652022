#!/bin/bash
# What goes wrong: a Perl thread, and a Ruby one if Ruby is installed, dies of a division by zero. Its runtime says so on stderr, and the run passes.
# The promise: a defect that a runtime reports doesn't pass. Only the table in docs/reports.md keeps that, and it has neither language.
# A way round: `must_not_print: "terminated (abnormally|with exception)"`.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
echo 'use threads; threads->create(sub { my $parts = 0; 1 / $parts })->detach; sleep 1;' > job.perl
echo 'Thread.new { 1 / 0 }; sleep 1' > job.ruby
for language in perl ruby; do
    command -v $language > /dev/null || continue
    simulate $language <<< "{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: $language, args: /scenario/job.$language }] } } }"
    grep -rqE 'terminated (abnormally|with exception)' "$work/$language/hosts" || unsure "$language's thread didn't die"
    must_not_pass $language
done
[ -n "$passed" ] && present "a thread's death passed in:$passed"
gone "each thread's death fails the run"
