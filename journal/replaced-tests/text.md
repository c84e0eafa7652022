# Tests that changed with the rule for unlisted text

Checked by an independent test of verdicts. No run that had to fail passes.

| tests | change | verdict |
|---|---|---|
| two of `ends_giving_up`, three of `reports`, `evidence::another_program_may_quote_…` | list their logs | As strict. The expectations are the same, and `unlisted` has the other side |
| `reports::a_report_is_heard_in_any_text_…`, `a_module_that_is_installed_…` | an unlisted file gives the undecided signature | As strict. The first also runs with the file listed |
| the two copies of an old log in `ends_runtimes` | fail for their exits, and not as reports | Less is demanded of a plain copy, as the manual now says. Java's is still a report once its file is listed |
| the scripts of seven known bugs and limits | deleted | `unflushed`, `unlisted`, `doubtful_threads` and `readings` demand each. Three of them end in a question, and not in a pass |
| the plugin's `test_mixed` | was refused, and now passes | As strict: the refusal was wrong, the test now asserts its values, and a new one keeps the refusal |

That test made one case stricter, in `unlisted::rows_of_a_data_file_push_out_no_message`: a later `fatal error` in an unlisted file passed, and [is now asked about](../bugs/unlisted-fatal-line-passes.md).
