gravity: 2
kind: false failure
summary: "While any file in the project's root grows, such as a server's log, an empty marked test fails with \"others have changed since it began\"."
