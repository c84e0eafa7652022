# An allowed report hid those with other numbers

**How it showed.** `report: "KeyError: 404"` also allowed a later `KeyError: 500` of that process, and `report: "app.rs:2:"` the same panic on line 4.

**Cause.** A host records only the first of the passages that differ in nothing but numbers. The guess was that `allow` can't tell those apart, but it also matches text as written.

**Fix.** Hosts get the words with digits that `allow` quotes, and a passage's fingerprint says where it has them. To keep all numbers would have let a flood of one allowed report stop the run.

**Test.** `reports::an_entry_that_quotes_a_number_allows_no_other`.

**Cost.** None for lines that have no cue.

**Found by** an independent tester of the contract.
