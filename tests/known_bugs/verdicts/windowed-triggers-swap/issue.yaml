gravity: 3
kind: wrong answer
summary: "`trace scenario` of a run with chaos can give another digest if one line sets off two faults on a host, and one of them has both `on_hosts` and `between`."
