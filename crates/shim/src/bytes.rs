//! What compiled code expects of a C library, and a copy that survives a guest's bad pointer.
//!
//! Only SSE2 is used, so that the upper halves of a guest's vector registers stay as they are.

use core::arch::global_asm;

global_asm!(
    // Returns its destination. Up to 64 bytes, everything is read before anything is written;
    // above that it goes forwards, and the last 64 bytes are read first.
    ".macro COPY",
    "    mov rax, rdi",
    // Sixteen bytes are usually two words just stored, which one wide load would stall on.
    "    cmp rdx, 16",
    "    jbe 4f",
    "    cmp rdx, 32",
    "    ja 2f",
    "    movups xmm0, [rsi]; movups xmm1, [rsi + rdx - 16]",
    "    movups [rdi], xmm0; movups [rdi + rdx - 16], xmm1",
    "    ret",
    "2:  cmp rdx, 64",
    "    ja 7f",
    "    movups xmm0, [rsi]; movups xmm1, [rsi + 16]",
    "    movups xmm2, [rsi + rdx - 32]; movups xmm3, [rsi + rdx - 16]",
    "    movups [rdi], xmm0; movups [rdi + 16], xmm1",
    "    movups [rdi + rdx - 32], xmm2; movups [rdi + rdx - 16], xmm3",
    "    ret",
    "4:  cmp edx, 8",
    "    jb 5f",
    "    mov rcx, [rsi]; mov rsi, [rsi + rdx - 8]; mov [rdi], rcx; mov [rdi + rdx - 8], rsi",
    "    ret",
    "5:  cmp edx, 4",
    "    jb 6f",
    "    mov ecx, [rsi]; mov esi, [rsi + rdx - 4]; mov [rdi], ecx; mov [rdi + rdx - 4], esi",
    "    ret",
    "6:  test edx, edx",
    "    jz 3f",
    "    mov r9d, edx; shr r9d, 1",
    "    movzx ecx, byte ptr [rsi]; movzx r8d, byte ptr [rsi + r9]",
    "    movzx esi, byte ptr [rsi + rdx - 1]",
    "    mov [rdi], cl; mov [rdi + r9], r8b; mov [rdi + rdx - 1], sil",
    "3:  ret",
    "7:  cmp rdx, 2048",
    "    jae 9f",
    "    movups xmm4, [rsi + rdx - 64]; movups xmm5, [rsi + rdx - 48]",
    "    movups xmm6, [rsi + rdx - 32]; movups xmm7, [rsi + rdx - 16]",
    "    lea rcx, [rdi + rdx - 64]",
    "8:  movups xmm0, [rsi]; movups xmm1, [rsi + 16]; movups xmm2, [rsi + 32]; movups xmm3, [rsi + 48]",
    "    movups [rdi], xmm0; movups [rdi + 16], xmm1; movups [rdi + 32], xmm2; movups [rdi + 48], xmm3",
    "    add rsi, 64; add rdi, 64; cmp rdi, rcx",
    "    jb 8b",
    "    movups [rcx], xmm4; movups [rcx + 16], xmm5; movups [rcx + 32], xmm6; movups [rcx + 48], xmm7",
    "    ret",
    "9:  mov rcx, rdx; rep movsb",
    "    ret",
    ".endm",
    //
    ".text",
    ".globl memcpy, memmove, memset, memcmp, bcmp, guest_copy, guest_page_has_data, guest_copy_failed",
    ".p2align 6",
    "guest_copy: COPY",
    "guest_page_has_data:",
    "    lea rcx, [rdi + 4096]; pxor xmm2, xmm2",
    "2:  movdqa xmm0, [rdi]; movdqa xmm1, [rdi + 16]; por xmm0, [rdi + 32]; por xmm1, [rdi + 48]",
    "    por xmm0, [rdi + 64]; por xmm1, [rdi + 80]; por xmm0, [rdi + 96]; por xmm1, [rdi + 112]",
    "    por xmm0, xmm1; pcmpeqb xmm0, xmm2; pmovmskb eax, xmm0",
    "    cmp eax, 0xffff; jne 3f",
    "    add rdi, 128; cmp rdi, rcx; jb 2b",
    "3:  cmp eax, 0xffff; setne al; ret",
    "guest_copy_failed: xor eax, eax; ret",
    //
    ".p2align 6",
    "memcpy: COPY",
    //
    "memmove:",
    "    cmp rdx, 64; jbe memcpy",
    "    mov rax, rdi; sub rax, rsi; cmp rax, rdx; jae memcpy",
    // The destination overlaps the end of the source: go backwards.
    "    mov rax, rdi; movups xmm1, [rsi]",
    "2:  movups xmm0, [rsi + rdx - 16]; movups [rdi + rdx - 16], xmm0",
    "    sub rdx, 16; cmp rdx, 16; ja 2b",
    "    movups [rdi], xmm1; ret",
    //
    "memset:",
    "    cmp rdx, 16; jb 3f",
    "    cmp rdx, 2048; jae 5f",
    "    movzx eax, sil; imul eax, eax, 0x01010101; movd xmm0, eax; pshufd xmm0, xmm0, 0",
    "2:  movups [rdi + rdx - 16], xmm0; sub rdx, 16; cmp rdx, 16; ja 2b",
    "    movups [rdi], xmm0; jmp 4f",
    "3:  sub rdx, 1; jb 4f",
    "    mov [rdi + rdx], sil; jmp 3b",
    "4:  mov rax, rdi; ret",
    "5:  mov r8, rdi; mov eax, esi; mov rcx, rdx; rep stosb; mov rax, r8; ret",
    //
    "memcmp: bcmp:",
    "    cmp rdx, 8; jb 2f",
    "    mov rax, [rdi]; cmp rax, [rsi]; jne 2f",
    "    add rdi, 8; add rsi, 8; sub rdx, 8; jmp memcmp",
    "2:  xor eax, eax; sub rdx, 1; jb 3f",
    "    movzx eax, byte ptr [rdi]; movzx ecx, byte ptr [rsi]; inc rdi; inc rsi",
    "    sub eax, ecx; jz 2b",
    "3:  ret",
);

// SAFETY: the assembly above defines them, with these signatures.
unsafe extern "C" {
    /// Like `memcpy`, but returns null if it faults.
    pub fn guest_copy(to: *mut u8, from: *const u8, bytes: usize) -> *mut u8;
    /// Whether the aligned `page` has a byte that isn't zero. Returns false if it faults.
    pub fn guest_page_has_data(page: *const u8) -> bool;
    fn guest_copy_failed();
}

/// Where to go on after a fault at `rip`, if that is in [`guest_copy`] or [`guest_page_has_data`].
pub fn recovery_from(rip: u64) -> Option<u64> {
    let (start, failed) = (guest_copy as *const () as u64, guest_copy_failed as *const () as u64);
    (start..failed).contains(&rip).then_some(failed)
}
