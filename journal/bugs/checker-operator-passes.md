# A check with `run: ./a && ./b` passed without running `./b`

**How it showed.** `./a` got `&&` and `./b` as arguments, ignored them, and the run passed.

**Cause.** A `run` is split into words, and no shell runs it, though in a CI's YAML one would.

**Fix.** A check's or a probe's `run` that is written as a string is refused if it has an unquoted `;`, `&`, `|`, `<`, `>` or newline. A list is taken as it is.

**Test.** `checks::a_command_that_is_written_for_a_shell_is_refused`.

**Failed first.** The search knew no comments, so an apostrophe in one hid the next line, and a `>` in one was refused. A second tester found that, and a third that a quote in a placeholder then hid the rest.

**Cost.** Scenarios that passed such a sign as an argument must quote it.

**Found by** an independent tester of the clients.
