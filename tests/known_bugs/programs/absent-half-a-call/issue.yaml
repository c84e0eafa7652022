gravity: 2
kind: false failure
summary: "With the advised absent: process_vm_readv:other_process the call still works on the caller, so MPICH takes it for present and is blamed for SIGABRT; with the whole calls absent it passes."
