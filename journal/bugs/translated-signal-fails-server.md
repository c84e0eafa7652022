# A server was blamed for answering its script's signal

**How it showed.** A script answered `SIGINT` by sending its server `SIGTERM`. The server exited with 143 two seconds later, and failed the run.

**Cause.** It was [judged](forwarded-signal-unjudged.md) only by the signal that the script had got.

**Fix.** While its start is ending, a daemon may end of any request to end that it has received.

**Test.** `entry_points::a_server_answers_the_signal_that_its_script_has_sent_it`.

**Cost.** None.

**Found by:** an independent test of verdicts.
