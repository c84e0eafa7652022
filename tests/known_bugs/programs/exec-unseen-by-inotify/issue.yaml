gravity: 3
kind: wrong answer
summary: "Running a watched program gives no inotify event, where Linux gives OPEN, ACCESS and CLOSE_NOWRITE."
