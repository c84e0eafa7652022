gravity: 3
kind: false pass
summary: "`trace follow` links two different messages by their boilerplate, and doesn't mark the hop unsure, if each is the only one of its kind between its two hosts."
