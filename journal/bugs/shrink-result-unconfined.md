# `shrink` didn't check what its final run read

**How it showed.** A guest that behaved otherwise in the last run than in its trial copied a private file into the result.

**Cause.** Trials saw all of the machine's files and were judged afterwards. The run that is kept was not judged.

**Fix.** The source of every variant refuses such a look (`Source::only_installed`), so the file is never read, and no run is
stored.

**Test.** `confinement.rs`: `no_variant_of_a_strangers_run_is_shown_an_unlisted_file`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
