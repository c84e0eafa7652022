# Two spellings of a double were different values

**How it showed.** A client wrote a double in its shortest form and read it back with 17 digits, and `linearizable` failed.

**Cause.** `serde_json` rounds inexactly by default.

**Fix.** Its feature `float_roundtrip` is on.

**Test.** `excuses::two_spellings_of_a_double_are_one_value_of_a_history`.

**Cost.** Fractions are parsed more slowly; not measured.

**Found by:** an independent test of verdicts.
