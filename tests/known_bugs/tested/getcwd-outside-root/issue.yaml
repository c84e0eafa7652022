gravity: 3
kind: wrong answer
summary: "After chroot without chdir, getcwd and realpath give a path that names nothing, where Linux says (unreachable) and glibc gives ENOENT."
