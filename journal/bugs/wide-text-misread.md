# A forbidden word in UTF-16 passed behind a narrow prefix

**How it showed.** `must_not_print: ошибка` passed when a relay had put a time before the line.

**Cause.** Each line was given one encoding, by its first bytes, and its other readings were thrown away.

**Fix.** [Every reading is matched](../every-reading.md). The decoder and its guesses are gone. A file outside `logs` is still judged text or binary by its first bytes, so wide text behind a prefix is not searched for reports there.

**Test.** `readings::a_check_hears_a_wide_word_behind_any_prefix`, and the properties in `protocol/tests/text.rs`. The kernel's `any_cutting_of_the_writes_gives_the_same_reports` no longer leaves out text that looks wide, and makes more of it.

**Cost.** All text is copied once more; not measured. A pattern that matches almost anything can match a wrong reading of wide text.

**Found by:** an independent review of the known limits.
