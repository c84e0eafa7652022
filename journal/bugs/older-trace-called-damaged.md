# `verify` called an older build's intact trace damaged

**How it showed.** For a run of an earlier build, `verify` said "records are malformed, overwritten or cut short" and exited with 1, though no byte had changed.

**Cause.** Records change between builds, also within one number of the manifest's format.

**Fix.** If all files match their checksums, and the trace can't be read, and another build made it, `verify` names that build and exits with 2. In a store that holds only if the whole sweep is another build's.

**Test.** `untrusted.rs`: `an_intact_trace_in_the_format_of_another_build_is_not_called_damaged`.

**Cost.** A forged run that names another build gets 2 and not 1. The check of an older store ends at the first such run. Other commands that read such a trace still call it damaged.
