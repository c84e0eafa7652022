gravity: 3
kind: lost data
summary: "`fleet install` doesn't notice the data of a stopped server in a folder of the operator's own choice, and starts that server on an empty one."
