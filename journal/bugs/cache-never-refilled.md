# A worker never filled its cache again

After its cache was cleaned, every run failed, and healthy seeds were set aside.

**Cause.** The worker remembered for ever which files it had fetched.

**Fix.** After a run that gave no result it reads the cache, fetches what is missing or damaged, and tries again without counting that. It makes its
scratch folder again too. A checker's cached files are checked when they are read.

**Test.** `a_cache_that_is_cleaned_is_filled_again` in `tests/tests/workers.rs`.

**Cost.** Each failed attempt reads the sweep's files once.

**Found by** the review that began this round of fixes.
