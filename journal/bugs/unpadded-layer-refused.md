# Unpadded layer refused

**How it showed.** Any image to which umoci insert has added a file is refused with "unexpected EOF during skip".

**Found by** an independent test of the clients and connectors.

**Cause.** The `tar` crate wants whole blocks.

**Fix.** A layer may end right after an entry's data.

**Test.** `image_formats.rs`: `a_layer_may_end_with_its_last_file_but_no_sooner`.

**Cost.** Not measured.
