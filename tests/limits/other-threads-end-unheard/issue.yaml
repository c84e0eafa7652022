gravity: 2
kind: false pass
summary: "A Ruby or Perl thread that dies of an uncaught exception passes if its process goes on, since the table of reports has no line of theirs."
