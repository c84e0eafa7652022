# A second import ran the old build

**How it showed.** After `docker compose build`, the importer took the archive that it had saved before, and a broken build passed. The manual said in bold to delete that archive.

**Found by** a review of the code.

**Cause.** An archive nearby came before the engine, whoever had put it there.

**Fix.** An archive under the name that the importer uses, or of a service with a `build`, only stands in for the engine. Each import saves the image again and compares the bytes. Comparing ids was passed over: Docker's classic store gives the configuration's digest, and its containerd store the index's. The old archive may be the user's own, so it is moved to `images/replaced/`. If an installed engine fails, the import says that the archive may be old.

**Test.** `import_forms.rs`: `each_import_takes_the_engines_present_image_and_keeps_the_old_one`, with a script for the engine.

**Cost.** One `docker save` for each such image at each import. An engine whose archives of one image differ from time to time would fill `images/replaced/`; none was tried.
