# A service's later `env_file` didn't see the variables of an earlier one

**How it showed.** With `DB_HOST=db` in the first file, `URL=pg://${DB_HOST:-localhost}/` in the second was imported as `pg://localhost/`.

**Found by** an independent tester of the client tools.

**Cause.** Each file was read as soon as it was named, against the project's variables alone.

**Fix.** A service's files are read after its definitions are merged. Each sees the project's variables, then the service's `environment`, then what has been defined so far.
That is the order in Compose's source; Compose itself was not run.
A file that is named again is read once, at its first place. The first fix read it twice, which an independent tester of the fix found.

**Test.** `compose.rs`: `a_file_of_variables_sees_earlier_ones_and_the_services_own`.

**Cost.** None.
