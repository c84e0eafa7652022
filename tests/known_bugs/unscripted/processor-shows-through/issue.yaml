gravity: 3
kind: second digest
summary: "AVX-512 runs natively, lazy binding may lose its arguments, and the vsyscall page depends on how the machine was booted."
