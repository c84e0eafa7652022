gravity: 2
kind: false pass
summary: "A script such as \"server; cleanup\" passes though its program has exited with a failure, if that never listened, and printed nothing or only into a pipe, succeeded at another time or is a tool of the system's. The summary only names it, unless strict_children is set."
tried: "It makes the same calls as a test that may fail, or as a try that is repeated."
