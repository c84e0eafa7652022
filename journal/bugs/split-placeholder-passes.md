# A placeholder with a space reached the program in halves

**How it showed.** With `args: --fast {others:peer:words:--join {name}}`, every peer ran alone.

**Cause.** A string of arguments was split before placeholders were looked for, and half of one is no placeholder.

**Fix.** The string is not split within a list or a formula. A list that is never closed, as when YAML has cut it at a comma, is refused.

**Test.** `a_string_of_arguments_is_not_split_within_a_placeholder` and `an_unknown_placeholder_is_an_error` in `crates/scenario/tests/scenario/placeholders.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
