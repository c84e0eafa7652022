# A known anomaly hid another at its key

**How it showed.** With a read of an aborted write listed, an element that was read twice at that key passed the night.

**Cause.** A list's first anomaly left the whole list out.

**Fix.** Each name's first anomaly is reported. Only the wrong element or read is left out, so cycles through that list are found too. A list whose appends have no order, as after `G0`, is still checked only for wrong elements.

**Test.** `an_anomaly_of_transactions_hides_no_other_at_its_key` in `signatures.rs`.

**Found by** a reading of the journal's admissions.
