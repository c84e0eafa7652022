gravity: 2
kind: false failure
summary: "With --fleet, hunt.sh and the action exit with 4 after a hunt that passed, and leave no report, JUnit or bundle after one that failed."
