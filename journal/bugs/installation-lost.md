# A power cut took back a server's installation

**How it showed.** An entry script added a line to `pg_hba.conf` after `initdb` had synced. The first power cut lost it, and the server was blamed.

**Cause.** In a run, a server is installed seconds before its first outage, and not months.

**Fix.** Chaos begins with a strike, `sync`, on each host that may fail, and makes another when a late process is first ready. To sync whenever faults begin would have changed scenarios that list a crash in order to test a first start. As a strike it is written out, shrunk and left out like any other.

**Test.** `fair_faults::what_was_installed_before_chaos_begins_survives_its_power_cuts`.

**Cost.** A bug in a first start needs `without: [sync]`.

**Found by** a trial of real set-ups before this fix was planned.
