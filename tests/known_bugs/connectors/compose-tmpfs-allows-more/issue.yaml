gravity: 2
kind: false pass
summary: "An imported tmpfs is executable and the service's own, where Docker's is noexec and root's, so services that can't start under Compose pass with no word."
