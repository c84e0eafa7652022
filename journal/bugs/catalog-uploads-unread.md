# A sweep uploaded every source of an Antithesis catalog

**How it showed.** With `assertions: antithesis`, a `local_settings.py` with a password below `/opt/antithesis/catalog` went into the store and into bundles, though no guest had opened it.

**Cause.** The assertions that a file declares are part of the verdict, so each file that was scanned was listed as an input, whole.

**Fix.** The input is an *extract*: a child of the file that no guest can reach, whose content is the file's declarations. It is stored, bundled and checked for changes like any other content. Runs of format 11 and before still list the files.
Storing only the files that declare something was the smaller change, but a worker can't tell a file that was left out from one that is missing, and a password beside an assertion would still have gone.

**Test.** `antithesis::a_store_and_a_bundle_have_the_catalogs_assertions_and_none_of_its_files`.

**Cost.** A plain run reads each file of the catalog twice. A worker no longer fetches or scans any.

**Found by** an independent test of the guards.
