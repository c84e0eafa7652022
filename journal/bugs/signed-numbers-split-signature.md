# A number's sign split a signature

**How it showed.** One assertion was listed as `off by N` and as `off by -N`.

**Cause.** Only runs of digits were replaced.

**Fix.** A number has its sign, fraction and exponent. Entries of `allow` with `-N` or `N.N` still fit.

**Test.** `a_number_has_one_form_in_a_signature_and_older_entries_still_fit` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
