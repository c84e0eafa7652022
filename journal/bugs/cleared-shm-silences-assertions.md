# Clearing shared memory silenced assertions

**How it showed.** An entry script ran `rm -rf /dev/shm/*`. Its later false assertion was lost, and the run passed.

**Found by** a trial as a new user.

**Cause.** `$ANTITHESIS_OUTPUT_DIR` was a folder in `/dev/shm`, where it also counted against `shm_size`.

**Fix.** It is a mount of its own, `/dev/tidelock/antithesis`, which can't be removed. Any new `sdk.jsonl` in it is heard.

**Test.** `antithesis.rs`: `no_tidying_of_shared_memory_or_of_the_folder_silences_an_assertion`.

**Cost.** One more line in such a host's table of mounts.
