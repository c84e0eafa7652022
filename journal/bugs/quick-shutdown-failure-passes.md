# A server that failed its shutdown quickly passed

**How it showed.** Behind `server & trap 'kill $!' TERM; wait`, an exit with 1 passed if it came before the script's, and failed otherwise.

**Cause.** A server was noted as told only when its script ended. Until then, any answer to another process's signal was excused.

**Fix.** While the service is to end, a process that has listened or given the sign, and has been asked to end, must end properly.

**Test.** `entry_points::a_server_is_judged_by_its_answer_though_it_ends_before_its_script`.

**Cost.** A server whose usual answer to `SIGTERM` is 1 needs an entry of `allow` behind such a script, as it does without one.

**Found by:** an independent test of verdicts.
