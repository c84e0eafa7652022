# Files of variables were read otherwise than by Compose

**How it showed.** `A= # note` was empty, `export<TAB>A=1` defined another name, and a title line was accepted. A second `--env-file` that redefined a name still saw the first one's value.

**Found by** a review of the code, which compared 26 files with Compose.

**Cause.** The parser was written from the specification, which leaves most of this open.

**Fix.** It follows compose-go 2.15's `dotenv` and `template`, and Docker's `kvfile` for `raw`. Compose 5.5.1 gives a variable with no name for `=x`, and for a bare name at the very end; those are dropped. Later sources refuse the first and inherit the second, so renew the answers with the next release.

**Test.** `compose/src/env_file/tests.rs` has 1,000 generated files with the answers of `docker-compose config`, of which 445 are refusals, and can renew them. `import_forms.rs`: `a_file_of_variables_is_read_or_refused_as_by_compose`.

**Cost.** Files that Compose refuses are refused.
