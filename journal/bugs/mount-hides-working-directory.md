# A bind could hide the working directory, and processes still started in it

**How it showed.** With `files` at or above `/scenario/run/hosts/NAME`, `./state` and `~/state` were two files. After a power cut processes started in the bind, so a synced `state` was gone.

**Found by** an independent tester of [the fix for a replaced working directory](replaced-working-directory.md).

**Cause.** `files` refused `.` and `..`, but took the same places by their absolute paths.

**Fix.** They are refused too, for a bind, a text, a template and a tmpfs. A directory or a volume hides nothing. A host with an image is exempt, since a container may bind a `/scenario` of its own.

**Test.** The scenario crate's `mistakes_in_files_and_records_are_named`.

**Cost.** Such a scenario must bind a folder inside the working directory, or use `template_directory`.
