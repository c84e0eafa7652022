gravity: 3
kind: second digest
summary: "AVX-512 or SHA without asking cpuid, a read of the vsyscall page, and x87's undefined condition codes depend on the machine."
