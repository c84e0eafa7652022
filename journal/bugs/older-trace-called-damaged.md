# An older build's intact trace was called damaged, or could be misread

**How it showed.** For a run of an earlier build, `verify`, `trace` and `diff` said "records are malformed, overwritten or cut short" and exited with 1, though no byte had changed.

**Cause.** Records change between builds, also within one number of the manifest's format. They have no tags, so such a change may even decode without an error.

**Tried.** `verify` alone named the other build, once decoding had failed. That left the other commands, and whatever decodes wrongly.

**Fix.** A manifest has the hash of the protocol's sources, and `Run::open` refuses any other, with the build's name and exit 2. `replay` and `bundle` need no trace. In a store that holds only if the whole sweep is another build's.

**Test.** `untrusted.rs`: `an_intact_trace_in_the_format_of_another_build_is_not_called_damaged`.

**Cost.** The manifest has a new field. A trace from before it needs its own build, and so does one from before any change to that crate, however harmless. A forged run that names another protocol gets 2 and not 1.

**Found by:** not recorded.
