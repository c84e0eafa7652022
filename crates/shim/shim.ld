/* The addresses are those of `layout` in the protocol crate. The shim checks them when it starts. */
ENTRY(_start)

PHDRS {
    about PT_LOAD FLAGS(4);
    code PT_LOAD FLAGS(5);
    counters PT_LOAD FLAGS(6);
    data PT_LOAD FLAGS(6);
    stack PT_GNU_STACK FLAGS(6);
}

SECTIONS {
    /* Only the build for `cargo xtask pgo` has these and `.counters`. It uses just their addresses. */
    . = 0x6effff000000;
    __llvm_prf_names : { KEEP(*(__llvm_prf_names)) } :about
    __llvm_prf_data : { KEEP(*(__llvm_prf_data)) } :about

    . = 0x6f0000000000;
    .text : { KEEP(*(.text.entry)) *(.text) *(.text.hot.*) } :code
    /* Addresses are final, so tables of pointers are read-only and shared like the code. They come
       before the code that seldom runs, so that a waking host needs only the first huge page. */
    .rodata : { *(.rodata .rodata.* .data.rel.ro .data.rel.ro.* .got .got.*) } :code
    .text.rest : { *(.text.*) } :code

    code_end = .;

    .counters : ALIGN(4096) { *(call_targets) KEEP(*(__llvm_prf_cnts)) } :counters
    PROVIDE(counters_start = ADDR(.counters));
    PROVIDE(counters_end = ALIGN(4096));

    . = 0x6f0000c00000;
    /* The stack comes first, so that running off its end faults. */
    .data : { *(.bss.stack) *(.data .data.*) *(.bss .bss.*) } :data
    data_end = .;
    . = 0x6f0000cffff0;
    fence_count = .;
    .fences (NOLOAD) : { . += 16; } :data

    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .gcc_except_table .gcc_except_table.* .note .note.* .comment) }
}
