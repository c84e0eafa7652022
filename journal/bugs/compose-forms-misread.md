# Some forms of Compose were misread

**How it showed.** The importer kept the carriage returns of a raw `env_file`, took a secret's quoted mode for decimal, ignored an override's `name`, and refused an empty `hostname` or a variable of 23 digits.

**Found by** an independent test of import and the pytest plugin.

**Cause.** Separate slips.

**Fix.** Each now follows compose-go. So do `~` as a source, a tmpfs's decimal mode, `--profile` beside `COMPOSE_PROFILES`, days and weeks, and `${X:-{}`. A relative target is refused.

**Test.** `import_forms.rs`: the first three tests.

**Cost.** None.
