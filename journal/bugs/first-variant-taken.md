# First variant taken

**How it showed.** Of a multi-platform layout that lists amd64/v4 first, Tidelock takes v4, where a pull gives plain amd64.

**Found by** an independent test of the clients and connectors.

**Cause.** `variant` was not read.

**Fix.** The lowest level is taken, and none above v3.

**Test.** `image_formats.rs`: `the_plainest_variant_of_amd64_is_taken`.

**Cost.** Not measured.
