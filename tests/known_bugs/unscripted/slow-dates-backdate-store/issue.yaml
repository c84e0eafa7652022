gravity: 3
kind: lost data
summary: "If a keeper, a submitter and the workers all have one date that is far behind while no retention is set, their stores count as that old, and a retention that is set later deletes them."
