# Only the unwinder reaches the call that ends this function. Its distance, 0x01038e, could be a load of `es`.
        .intel_syntax noprefix
        .p2align 12
        .cfi_startproc
        ret
        mov rdi, rax
        call [rip + 0x01038e]
        .cfi_endproc
        .fill 0x10400, 1, 0xcc
        .section .note.GNU-stack, "", @progbits
