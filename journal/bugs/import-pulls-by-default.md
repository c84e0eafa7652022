# A stranger's file could send secrets to a registry

**How it showed.** It was listed that a stranger's file could have any registry contacted with the user's credentials. A login goes only to its own host and port, with either kind of challenge. But `image: REGISTRY/a:$TOKEN` sent any variable of the user's, or any entry of a file of keys, to the stranger's registry.

**Found by:** a reading of the manual's admissions, and the fix's author.

**Cause.** A name was pulled after its variables had been put in, wherever it led.

**Fix.** With no `--pull`, a name that holds a value which the project's own files lack goes only to the default registry, to one on loopback, or to one that the user has logged in to. Making `never` the default was passed over, since it would break every documented import. A registry that a file names is still contacted, with no credentials.

**Test.** `registry.rs`: `no_registry_that_a_stranger_has_chosen_learns_a_variable_of_the_users`. `a_registry_is_sent_only_its_own_login` passes on older builds too, and guards the first half.

**Cost.** A tag from the environment needs `--pull missing` for a registry that wants no login.
