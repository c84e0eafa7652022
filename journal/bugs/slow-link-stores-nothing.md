# A worker on a slow link could store no large run

**How it showed.** At 8 Mbit/s both copies of a run of 30 MB were broken off after 50 s, and begun again, for ever.

**Cause.** A write had 20 s and a second for each megabyte, however well it was getting on.

**Fix.** Either end gives an upload up only when it has stood still for 30 s. The time for the answer begins with the last byte (`fleet/src/upload.rs`).

**Test.** `an_upload_is_given_up_only_when_it_stands_still` there, in virtual time.

**Cost.** A shelf that is needed and hangs is waited for 10 s longer.

**Found by:** an independent test of the fleet.
