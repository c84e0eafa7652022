gravity: 3
kind: lost data
summary: "If a drill on copies of a fleet's servers shares its operator's receipts, and the real keepers are later restored, a store that was deleted in the drill is deleted for real."
tried: "The facts are those of a fleet that was restored twice, whose deletions must not come back. The manual asks a drill to keep its own receipts."
