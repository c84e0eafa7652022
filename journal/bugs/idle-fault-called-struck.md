# Faults that met nothing counted as struck

**How it showed.** A `throttle`, a `memory_limit`, a `kill`, a `firewall`, an `io_error` and an ordered `pause` each had no target, and their sweeps passed.

**Cause.** A fault had struck unless it named files or ports.

**Fix.** Each fault of a process, of traffic or of the disk must record that it has met one. `HostFault::needs_target` lists every kind. Still counted once they are in
force: a partition or a `link` that is laid out before the run, a `hold` of a whole host, and `dns_failure`.

**Test.** `a_fault_strikes_a_busy_host_and_not_an_idle_one` in `tests/tests/evidence.rs`.

**Cost.** One more record for each such strike. Not measured.

**Found by:** an independent test of verdicts.
