# All of Go's data races had one signature

**How it showed.** With one harmless race listed, every other passed `hunt --known`. So did all of Erlang's `{badmatch,error}`.

**Cause.** A passage ended at `Read at …`, which isn't indented, so the report had no place. Erlang's stack was cut at its first line break.

**Fix.** A passage takes all that its thread writes up to an indented line, and both stacks are evidence. Erlang's exit value is read whole. See [evidence](../title-and-evidence.md).

**Test.** `races_of_go` and `crashes_of_erlang` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
