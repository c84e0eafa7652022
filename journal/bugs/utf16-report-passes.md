# A report in UTF-16 was not heard

**How it showed.** An `AssertionError` passed if it was logged in UTF-16, and so did a line that a check forbade.

**Cause.** Cues and patterns were sought as UTF-8, and a file with so many NULs counted as binary.

**Fix.** One decoder, `protocol/src/text.rs`, serves all that cuts a stream into lines: the kernel's reader, logs, and the readers of a trace. It judges each line by its beginning, since a shell and its children may share a stream. A file is binary only if its first bytes are no wide text either. Text with no NUL pays one search for that byte.

**What was considered.** Dropping NULs needs no state, but misses a check in Cyrillic. Cutting at each byte 0x0A and decoding afterwards splits `上`, and can't tell the byte orders apart.

**What is left.** After a narrow prefix, as `ts` would give wide text, only ASCII is heard, since the relay has cut the code units too. A file that begins so is binary. With no mark, a first line that has no two ASCII characters in a row may be misread.

**Since then** [every reading is matched](../every-reading.md).

**Tests.** `logs::reports_checks_and_readiness_hear_wide_text_however_it_is_cut`, `ends_channels::a_file_is_searched_if_it_is_wide_text_but_not_if_it_is_binary`, and the properties in `protocol/tests/text.rs`.

**Found by** an independent tester of the contract.
