# A Python assertion that never ran passed

**How it showed.** A workload never reached its one `always`, and the sweep passed with "assertions reached: 1 of 1". Antithesis knows of it from `/opt/antithesis/catalog`.

**Found by** a trial as a new user.

**Cause.** Python's SDK declares nothing by itself, and nothing read the catalog.

**Fix.** An attempt walks the catalog as the host would see it, through links, binds and the image, and scans its Python sources by the rules of the SDK 0.4.0's scanner. That happens when programs are looked for, so a sweep's bundle has the sources from the start. Running the SDK's own scanner in the guest was passed over: it needs that version and a Python on each host, and would add a process to the run. Java's archives would take an analysis of bytecode, so they leave the sweep undecided until `must_reach` lists their assertions. A version's later image is not read.

**Test.** `antithesis.rs`: `an_assertion_in_the_catalog_must_be_reached`. `runner/src/checks/catalog/python.rs` is compared with the SDK's recorded output.

**Cost.** Each attempt reads the catalog's Python sources. Not measured.
