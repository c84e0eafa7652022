gravity: 3
kind: false pass
summary: "If another program, such as `du` or a backup, walks through a checker's temporary copy while the checker runs, a look into an unpinned folder goes unnoticed. With a bind of the project, a replay can then say that it differs."
