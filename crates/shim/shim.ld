/* The addresses are those of `layout` in the protocol crate. The shim checks them when it starts. */
ENTRY(_start)

PHDRS {
    code PT_LOAD FLAGS(5);
    data PT_LOAD FLAGS(6);
    stack PT_GNU_STACK FLAGS(6);
}

SECTIONS {
    . = 0x6f0000000000;
    .text : { KEEP(*(.text.entry)) *(.text .text.*) } :code
    /* Addresses are final, so tables of pointers are read-only and shared like the code. */
    .rodata : { *(.rodata .rodata.* .data.rel.ro .data.rel.ro.* .got .got.*) } :code

    code_end = .;

    . = 0x6f0000400000;
    /* The stack comes first, so that running off its end faults, and its top page holds the rest. */
    .bss : { *(.bss.stack) *(.bss .bss.*) } :data
    .data : { *(.data.process) *(.data .data.*) } :data
    . = 0x6f00004ffff0;
    .fences (NOLOAD) : { . += 16; } :data
    image_end = .;

    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .gcc_except_table .gcc_except_table.* .note .note.* .comment) }
}
