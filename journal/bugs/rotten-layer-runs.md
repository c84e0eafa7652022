# Rotten layer runs

**How it showed.** A changed byte in an uncompressed layer reaches the guest, though diff_ids show the damage.

**Found by** an independent test of the clients and connectors.

**Cause.** No digest was checked.

**Fix.** Layers are checked against `diff_ids`, and documents against their names.

**Test.** `image_formats.rs`: `a_changed_byte_of_a_layer_reaches_no_guest`.

**Cost.** Not measured.
