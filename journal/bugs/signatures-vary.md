# A leak's size and a host's name stayed in signatures

**How it showed.** One bug was listed as many.

**Cause.** A sanitizer's summary was kept as it was, and so was the path of a host's working directory.

**Fix.** A leak's numbers become `N`, and that path becomes `./`.

**Test.** `each_runtimes_report_is_found_and_loses_its_numbers`, `a_signature_has_a_descendants_reason_and_no_hosts_name`.

**Cost.** Those signatures change.

**Found by** the review that began this round of fixes.
