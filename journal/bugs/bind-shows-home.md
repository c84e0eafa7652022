# An image saw the whole of the scenario's folder, and of a bind's parent

**How it showed.** With a bind of `~/data`, an image read `/outside/home/.ssh`. Any image read `/scenario/.env` (K6, K68).

**Cause.** The kernel bound all of `/scenario` and `/outside` into every image.

**Fix.** It binds neither. The scenario's plan binds single files: the host's programs, and the files of the scenario's folder
that its processes name, unless they are hidden. Under a `root`, the folders that are mounted only for a bind are covered.

**Test.** `confinement.rs`: `an_image_sees_only_what_is_bound_or_named` and `a_bind_does_not_show_its_neighbours_to_another_root`.

**Cost.** A host with an image needs a `bind` for any other file or folder beside the scenario. The digests of such hosts change.

**Found by** the review that began this round of fixes.
