# A finding of Go's race detector passed

**How it showed.** A server that was built with `-race` printed `WARNING: DATA RACE` and ran on, or halted and was restarted. The run passed.

**Cause.** A sanitizer's report was known by its summary, and this one has none.

**Fix.** That line counts as a sanitizer's report.

**Test.** `endings::gos_races_and_panics_are_found_wherever_it_logs`.

**Cost.** All races of a program have one signature.

**Found by:** not recorded.
