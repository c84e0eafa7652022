# Crashes in a standard library shared one signature

**How it showed.** Two Rust functions that call `process::abort` were both `in std::sys::pal::unix::abort_internal`. So were two C++ functions that read a null `std::vector`, without optimisation,
and two Go functions that use a nil `strings.Builder`. Under `-trimpath`, Go's panics had no place at all, and without it they had the folder of the build. With one of a pair known, the other passed.

**Cause.** Only the C and C++ runtimes' own files were passed over, and standard libraries' functions only where they were inlined. Go's frames had to begin with a slash.

**Fix.** A standard library's function counts as inlined into its caller. A frame of Go is passed over by its package, and is named by its file's name and its function.
A stripped Rust program still has one address for all its aborts.

**Tests.** `a_crash_in_a_standard_library_is_named_by_its_caller` and `a_panic_of_go_is_named_by_the_programs_function_wherever_that_was_built` in `signatures.rs`.

**Found by** an independent test of nightly hunts.
