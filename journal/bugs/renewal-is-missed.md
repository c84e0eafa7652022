# A weekly `fleet plan` missed renewals

**Found by** an independent test of the fleet.

**How it showed.** A plan of 20 days was renewed on neither day 7 nor day 14. After one run with a date far ahead, no later plan was renewed in time.

**Cause.** The notice was a quarter of a plan's life, and that life was counted from the serial number, which never goes back.

**Fix.** The notice is 30 days, or half of a shorter life. A serial number from the future gives the whole 30 days.

**Test.** `a_weekly_renewal_misses_no_plan…` in `certificate.rs`.

**What is left.** A plan of under two weeks needs a renewal more often than weekly.
