# A no-break space gave an error that did not name it

**How it showed.** After a key, one gave "a mapping belongs here", on a line that looked right.

**Cause.** YAML takes it for a letter.

**Fix.** If the parser fails within a line of such a character, and that stands where YAML needs a space, the error names the character and points at it.

**Test.** `a_character_that_only_looks_like_a_space_is_named` in `crates/scenario/tests/scenario/mistakes.rs`.

**Cost.** None in a run.

**Found by:** a review of files as people save them.
