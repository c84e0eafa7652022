gravity: 2
kind: hang
summary: "A --cancel or delete --cancel that meets an election never calls off the jobs under way, so their workers stay taken for as long as those runs last."
