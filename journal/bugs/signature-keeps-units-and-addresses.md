# One bug had a signature for each unit and address

**How it showed.** `950ms` and `1.2s`, or `fd00::c00:9` and `fd00::c00:a`, gave two signatures, so a known failure came up as new.

**Cause.** Only words with a digit were replaced, one by one.

**Fix.** Durations, IPv6 addresses and UUIDs then get one form each. That step also reads older signatures, so their entries still match.

**Test.** `durations_addresses_and_uuids_have_one_form_each` in `signatures.rs`.

**Found by** an independent test of nightly hunts.
