# Arithmetic in a placeholder reached the program as it was written

**How it showed.** `{index+1}` worked, so a user wrote `{index%4}` and `{index*2}`. Neither was filled in or refused.

**Cause.** Only a word, or `index` plus a number, was taken for a placeholder.

**Fix.** A formula of `index`, `count`, whole numbers and `+ - * / %` is computed, and one that begins as such and can't be computed is refused. Braces with a space inside them are left alone: to take `{ index + 1 }` would turn Jinja's `{{ index + 1 }}` into an escape. So are awk's `{count++}` and Go's `{{index .Tags 0}}`.

**Test.** `arithmetic_is_computed` and `other_languages_keep_their_braces` in `crates/scenario/tests/scenario/placeholders.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
