# A stranger's names could forge lines of output

**How it showed.** A newline in the name of a file or of the scenario gave a line `identical: digest …`. `report --out -` passed
C1 controls, `explain` didn't quote the host in its command, and a misplaced address was echoed with its password (K86, K88).

**Cause.** Those texts didn't go through `Escaped::field`, or through any escaping.

**Fix.** They do. The command line's errors leave out what comes before an `@`, and a queue's address with an `@` and no user is
malformed.

**Test.** `confinement.rs`: `a_strangers_names_forge_no_line` and `no_mistyped_address_shows_its_secret`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
