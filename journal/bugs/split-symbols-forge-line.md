# A newline in a file that gdb opened itself forged a line

**How it showed.** A program named a file of split DWARF, and a type in it had a newline in its name. So could a file behind a debug link or a build id, CTF, a probe, the true path of a source,
and a vDSO or an interpreter's name that the process had overwritten.

**Cause.** gdb prints a name as it is, and these reached it past [our copies](symbol-forges-line.md).

**Fix.** The library that gdb is started with has each stream that gdb opens checked (`debug/src/separate.rs`), and puts a cleaned copy in its place if need be. The copy keeps the checksum that a debug link wants.
A path with a newline is not found. The cleaning now also knows split DWARF and its packages, CTF, probes, relocations, and the names of scripts. gdb isn't told of the vDSO, which has no sections,
nor of an address so large that it could cancel the tag of `generated.rs`.

**Tests.** `confinement.rs`: `nor_does_one_in_a_separate_file_whose_symbols_are_still_read` and the three after it. Relocations and scripts were found by reading, and have none.

**Cost.** A process for each file that gdb opens: 1,444 installed programs, libraries and files of symbols took 27 s on a busy machine, and none lost its symbols. `info auxv` lacks `AT_SYSINFO_EHDR`.
gdb finds no source below a folder with a newline in its name.

[Two files together](supplement-forges-line.md) needed a fix of their own.

**Found by:** not recorded.
