# One anomaly of a history hid all others

**How it showed.** MinIO lost acknowledged objects in 10 of 30 runs. A stale read would have had the same signature, and on the same key would not have been reported at all.

**Cause.** A history's signature was only its check's name, and the search of a register ended at its first anomaly.

**Fix.** The signature names the anomaly. The reads that could give that name are then left out, and the rest of the register's history is searched again.

**Test.** `a_historys_signatures_name_its_anomalies_and_the_first_hides_no_other` in `signatures.rs`.

**Found by** a trial as a team that hunts every night.
