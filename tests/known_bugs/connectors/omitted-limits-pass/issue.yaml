gravity: 2
kind: false pass
summary: "import doesn't heed limits on processors, a runtime's default seccomp profile, or a Compose service's sysctls and profiles. A command's id isn't 1, and a Job's next pod keeps its emptyDir."
