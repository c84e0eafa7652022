gravity: 2
kind: false pass
summary: "import names, but doesn't heed, the sizes of tmpfs and volumes, limits on processes and processors, sysctls, DNS settings and seccomp profiles. A command's id isn't 1, a NetworkPolicy doesn't guard datagrams, and a Job's next pod keeps its emptyDir."
