gravity: 3
kind: false failure
summary: "A client older than 0.11.0 can't sweep again under a name that was deleted. The refusal says so."
