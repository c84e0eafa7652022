# A reader could fill every keeper's disk

**How it showed.** It began to upload a terabyte under the hash of a sweep's definition, and the bytes stayed for as long as it kept the connection.

**Cause.** An upload had no limit of size, time or room, and was taken even if the keeper had the input.

**Fix.** A keeper that has the input answers without reading the upload. Any other is dropped after 30 s of silence, or before it takes the keeper's reserve, and a reader's at 256 MiB (`fleet/src/keeper/routes.rs`).

**Test.** `a_reader_can_upload_only_what_is_missing_and_only_so_much` in `tests/tests/keepers/inputs.rs`.

**Cost.** None known.

**Found by:** an independent test of the fleet's guards.
