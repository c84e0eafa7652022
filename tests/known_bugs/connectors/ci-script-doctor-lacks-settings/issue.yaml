gravity: 2
kind: false failure
summary: "hunt.sh runs doctor without the hunt's --set, and exits with 2 where the hunt passes."
