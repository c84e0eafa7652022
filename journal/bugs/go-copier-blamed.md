# A program with Go's race detector was blamed for a sanitizer's lines that it copied

**How it showed.** A server that was built with `-race` copied another program's log line by line. The run could not be decided.

**Cause.** A sanitizer's report was [its writer's own](panic-hook-hides-defect.md) if the call came from a file that has a sanitizer. Go makes its own calls from that same file.

**Fix.** A call on a goroutine's stack is not the sanitizer's. The race detector needs Go's heap, and so those stacks, at fixed addresses.

**Test.** The case `lines` of `endings::gos_races_and_panics_are_found_wherever_it_logs`.

**Cost.** None.

**Found by:** not recorded.
