gravity: 2
kind: false pass
summary: "A script such as \"server; cleanup\" passes though the server has exited with a failure and no report, unless the scenario's sign of ready shows which program is the server."
