gravity: 2
kind: false pass
summary: "A bind whose source doesn't exist is filled with the image's files and owners, where Docker's is empty and root's, so a service with no configuration passes."
