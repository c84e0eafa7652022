# A detour overwrote bytes into which another function branches

**How it showed.** A correct program ran garbage, and was blamed.

**Cause.** The patcher looked only at the short function's own branches.

**Fix.** It leaves the function alone if any bytes of the file could be a direct branch into its first five.

**Test.** `a_function_may_branch_into_the_first_bytes_of_another` in `processor.rs`.

**Cost.** A pass over the file's code for each such function, when it is patched.

**Found by** the review that began this round of fixes.
