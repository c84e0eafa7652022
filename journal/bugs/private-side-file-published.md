# A private template, checker's file, image or scenario was copied for all to read

**How it showed.** A file of mode 600 made a store and a bundle private only if a guest read it at its own path. As a `template`, a checker's file, an image or the scenario itself, where `import` puts all secrets, it went
into a store and a bundle that everybody could read, and into each run's `trace/attachments`.

**Cause.** Privacy was derived only from the files that the listing has as read. Attachments aren't in it, and an image's entries have modes of their own.

**Fix.** A source of files begins with the readers of the real scenario, its side files, its images and its root. A run's attachments are closed to everybody else, and a bundle of that run is closed as they are, so it
stays private when the file is gone. A run that is fetched from a closed folder has closed attachments. A replay, a shrunk run and a report are closed as the run, the bundle or the folder that they were made of: an independent test of the first fix found those open.
`import` gives its scenario the readers of all the texts that it has read.

**Test.** `private_files::so_are_they_as_private_as_the_scenario_and_its_side_files`, `what_is_made_of_a_private_run_is_private_whatever_becomes_of_the_scenario`, and `an_import_is_as_private_as_its_variables_and_a_store_as_its_image`.

**Cost.** An archive from `docker save -o` has mode 600, so a store that uses one is private until `chmod`.

**Found by** an independent test of the connectors.
