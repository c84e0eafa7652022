gravity: 3
kind: false failure
summary: "If guests draw names such as `a8Xk2q.log`, a fleet's sweep refuses to go on with its scenario once that folder has another `*.log`."
