# An imported package passed with a false assertion

**How it showed.** Its workload was the container's command, and it had no stub of the library. `import` added no check, so the SDK stayed silent.

**Found by** a trial as a new user.

**Cause.** Only the stub and test commands were taken for signs of an SDK, and a package needs neither.

**Fix.** A reporter must name its way out, so `import` searches the images, the binds and the commands for the variables, the library, and the SDKs for Java and .NET. Adding the check to every import was passed over: it would leave all other projects undecided, and a second `checks` that users append would be an error.

**Test.** `antithesis.rs`: `an_import_adds_the_check_wherever_a_reporter_lies`.

**Cost.** An import reads each file of its images once, and up to 256 MiB of each bind. A project that only mentions those names gets a check that stays undecided until it is removed.
