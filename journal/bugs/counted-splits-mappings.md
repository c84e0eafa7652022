# Scattered generated code ran out of real mappings when counted

**How it showed.** 50,000 small functions on every other page gave no result.

**Cause.** Each watched page splits a real mapping, and Linux allows 65,530.

**Fix.** The cache is flushed when 8,192 pages are protected.

**Test.** `generated_code_may_be_scattered_over_more_pages_than_linux_allows_mappings` in `processor.rs`.

**Cost.** A program that runs over 32 MiB of writable code is translated again now and then. No digest changes.

**Found by** the review that began this round of fixes.
