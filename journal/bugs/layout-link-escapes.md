# A link in an OCI layout showed an image the machine's root

**How it showed.** A layout beside the Compose file held `up -> ../../..`, and its programs read any file through it. An archive
named `..#x.tar` made the parent folder the image (K88).

**Cause.** A relative link that leaves a mount shows as what it points to, whoever made it.

**Fix.** In a mount, the links in an OCI layout, or in a folder that is an `image` or the `root`, are absent. `import` refuses an
archive with `#` in its path.

**Test.** `confinement.rs`: `no_link_in_an_unpacked_image_leads_out_of_it` and
`the_name_of_an_archive_can_not_make_a_folder_the_image`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
