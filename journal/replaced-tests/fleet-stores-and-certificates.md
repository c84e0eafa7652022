# Tests of the fleet that were replaced for deletions and certificates

Checked by an independent test of the fleet, which read each change.

| commit | test | change | verdict |
|---|---|---|---|
| `64ea93ad` | the tests of the dispatcher, of blame and of buckets | They moved to other crates or folders, and `audit` and `expire` are given the version | the same assertions |
| `72213763` | `the_encoding_is_that_of_its_number` | The line for a revocation was wrong, and four lines are new | stricter. Against `2d8b375` the sample has only gained lines |
| `72213763` | `it_agrees_with_a_plain_list_of_the_facts` | It has real facts in place of made-up entries, and also checks an excerpt | as strict: it still compares each cursor and each change with the list, and refuses a fact that is there twice |
| `72213763` | the known bugs `orphan-copies-stay` and `repair-revives-overruled-failure` | deleted | `deletion/strays.rs` and `second_runs.rs` have their cases |
| `fe435e6f` | the tests of a lone shelf, in `shelves/` | A keeper runs too | the same assertions. That a shelf serves clients with no keeper is given up on purpose, and `workers/certificates.rs` asserts the refusal |
| `fe435e6f` | `each_role_commits_only_its_kinds_of_fact` | one more case | stricter |
| `00c68f90` | `machines_trouble.rs` | Its control group moved to the tests' library | the same assertions |
| `4b4b1727` | the dispatcher's model fleet | The spread of its run times is a setting | the older tests keep their 20% |
| `4b4b1727` | `a_worker_that_drains_stores_its_run_and_takes_no_other` | It stands for a script that mistook the first seed's second run for the run that gets the notice | stricter: the run is held until the worker drains, and no other may start |

The changes to the promise check for deletions, revocations and drains were read for their one new excuse, by somebody who didn't write them: a copy may be gone only once the check itself has let its store go, and any other deletion fails. The rest of those changes has had no second reader.
