# Pax sparse file missing

**How it showed.** A sparse file in a POSIX-format layer is silently missing for guests, and appears encoded under GNUSparseFile.N.

**Found by** an independent test of the clients and connectors.

**Cause.** The `tar` crate ignores those records.

**Fix.** Such a layer is refused.

**Test.** `image_formats.rs`: `a_sparse_file_in_pax_format_is_refused`.

**Cost.** Not measured.
