# A returned bundle with a swapped checker counted as the user's own

**How it showed.** `hunt --like` ran a stranger's script with no `--allow-checkers`, if the bundle kept the user's manifest.

**Cause.** Trust goes by the hash of the manifest, but a bundle's attachments and inputs were checked only against the bundle's
own index.

**Fix.** They are checked against the manifest, by the same code as a run's.

**Test.** `confinement.rs`: `a_bundle_has_only_the_checker_that_its_manifest_names`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
