# Whiteout undoes file

**How it showed.** Where a layer made by umoci replaces a folder with a file, the guest silently sees an empty folder.

**Found by** an independent test of the clients and connectors.

**Cause.** A whiteout made each of its parents a folder.

**Fix.** One below a file or a link of its own layer is passed over.

**Test.** `image_formats.rs`: `whiteouts_in_a_replaced_folder_touch_nothing`.

**Cost.** Not measured.
