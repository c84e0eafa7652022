gravity: 2
kind: lost data
summary: "A submitter that is paused or cut off for 10 s during its first run loses its hold for good, so fleet delete without --cancel, or a short retention, takes the store under it."
