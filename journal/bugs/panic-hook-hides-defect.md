# Open: a Rust program's assertion passes if its panic hook writes only to a file

**How it showed.** Under a `restart` policy, a server with such a hook fails an assertion, exits with 101 and is started again. The run passes, unless `logs` lists that file.

**Cause.** Other descriptors than stderr are followed only [in Python](redirected-report-passes.md) and [in Java](javas-redirected-report-passes.md), which their files' names show.

**Not yet tried.** A Rust program could be known by its executable's symbols, and its writes searched for `panicked at`. The status alone is not enough: a panic for a refused connection has it too, and is what the policy is for.
`tests/known_bugs/verdicts/panic-hook-hides-defect` shows it.
