# A label trapN marks each byte that must become a trap, and detourN each instruction that must
# become a jump. Nothing else may change.

        .intel_syntax noprefix
        .macro function
        .p2align 4, 0xcc
        .cfi_startproc
        .endm
        .macro end
        ret
        .cfi_endproc
        .endm
        .text
        .globl _start

        function                # The common case; and a site may not borrow from the one before.
_start:
detour1: mov eax, 39
        syscall
        xor eax, eax
        syscall
        end

        function                # glibc's read: a relative operand and a branch move too.
detour2: cmp byte ptr [rip + flag], 0
        je 1f
        xor eax, eax
        syscall
1:      end

        function                # A branch may skip a lock prefix.
detour3: mov eax, 202
        lock inc dword ptr [rdi + 0x1000]
        syscall
        end

        function                # A fence is its own detour. Other locked sums are no fences.
detour90: lock add dword ptr [rsp], 0
detour91: lock or qword ptr [rsp - 64], 0
        lock add dword ptr [rsp], 1
        lock add dword ptr [r12], 0
        mov rax, 0x00240483f0
        end

        function                # A call can't move: its return address would show.
        mov eax, 39
        call _start
        syscall
        end

        function                # A loop lands among the short instructions.
        mov edx, edi
1:      mov eax, edx
        mov edi, esi
        syscall
        jmp 1b
        end

        function                # Code elsewhere might jump back among them.
        mov edx, edi
        mov eax, edx
        mov edi, esi
        syscall
        js _start
        end

        function                # The patterns as operands, and as data inside a function.
detour7: mov eax, 0xa20f050f
trap1:  cpuid
        .byte 0x48
trap2:  rdrand eax
        ret
        .byte 0xb8, 1, 0, 0, 0, 0x0f, 0x05, 0x0f, 0xa2, 0xc3, 0x06
        end

        function                # Mono: an entry of a linkage table ends in a number.
        jmp [rip + flag]
        .byte 0x0f, 0xa2, 0x04, 0x00
        .cfi_endproc

        function                # JavaScriptCore: each handler follows its opcode's number.
        jmp rax
        .long 0x30f
        inc rax
        end

        function                # An operand and the next opcode can look like the rest of a small number.
trap41: fnstenv [rbp]
        add dl, cl
trap42: fnsave [rax + rax]
        add dl, cl
trap43: .byte 0xd9, 0x74, 0, 0  # fnstenv [rax + rax + 0]
        end

        function                # Control passes through instructions that compilers don't write.
        mov [rdi], cs
        xlatb
trap8:  fxsave [rdi]
        end

        function                # A loop's body that only a backward branch reaches.
        jmp 2f
1:
trap9:  lsl eax, eax
        ret
2:      jmp 1b
        .cfi_endproc

        function                # Lazy binding; then a mask that isn't known.
detour4: mov eax, 0xee
        xor edx, edx
        mov [rsp + 0x240], rdx
trap3:  xsave [rsp + 0x40]
detour5: mov eax, 0xee
        xor edx, edx
trap4:  xrstor [rsp + 0x40]
        mov eax, ecx
        xor edx, edx
trap5:  xrstor [rsp + 0x40]
        end

        .p2align 4              # A signal trampoline, with its unwind entry a byte early.
        .byte 0x0f, 0x1f, 0x40
        .cfi_startproc
        .cfi_signal_frame
        .byte 0
        mov rax, 15
        syscall
        end

        function
        end
        int3                    # Go: no unwind entry, and nothing long.
        .p2align 4, 0xcc
detour6: mov r10, rsi
        mov rsi, rcx
        syscall
        ret

        function
        end
        .p2align 4              # A table between functions.
        .byte 0x0f, 0xa2, 0x0f, 0x31, 0xc3, 0xec, 0x0f, 0x05
        .asciz "hand-written code follows"
        .p2align 6
        xor eax, eax
trap6:  cpuid
        .rept 50
        ret
        .endr

        function
        end
        .rept 60                # Long straight code with no unwind entry.
        inc eax
        .endr
trap7:  cpuid
        .rept 60
        inc eax
        .endr
        ret

        function
        end
        .rept 200               # A table that decodes well.
        .byte 0x0f, 0x31
        .endr

        .data
flag:   .byte 0
        .section .note.GNU-stack, "", @progbits
