gravity: 2
kind: false pass
summary: "A script such as \"server; cleanup\" passes though its program has exited with a failure, if that never listened or wrote the line of ready. It makes the same calls as a test that may fail, so the summary only names it, unless strict_children is set."
