# An image that Docker's index lacks was missed

**How it showed.** Of an archive whose `index.json` lists fewer images than its `manifest.json`, only those in the index were found, and `--image NAME=` took the wrong one.

**Found by** a reading of the code.

**Cause.** The list was read only if there was no index.

**Fix.** Images that only the list has count too.

**Test.** `image_formats.rs`: `an_image_counts_that_only_dockers_list_has`.

**Cost.** A scenario must choose one image of such an archive.
