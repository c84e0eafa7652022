gravity: 3
kind: false failure
summary: "After mremap with MREMAP_DONTUNMAP of a read-only installed file, the old range is really unmapped, so a correct program gets SIGSEGV or the run exits with 4."
