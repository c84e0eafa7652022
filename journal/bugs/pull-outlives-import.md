# A pull outlived its import

**How it showed.** skopeo went on downloading after `import` was killed.

**Found by:** an independent test of the fixes of import.

**Cause.** Nothing tied the child to its parent.

**Fix.** skopeo and the engines' `save` get `SIGKILL` when the importer dies.

**Test.** `registry.rs`: `a_pull_ends_with_its_import`.

**Cost.** None.
