gravity: 2
kind: false pass
summary: "import doesn't heed claims' sizes, limits on processors, sysctls, most DNS settings and seccomp profiles. A command's id isn't 1, a NetworkPolicy doesn't guard datagrams, and a Job's next pod keeps its emptyDir."
