gravity: 2
kind: false failure
summary: "A program that copies or unpacks source code or a manual which quotes a report fails the run, unless that is a Python module below site-packages, or allow lists the report."
