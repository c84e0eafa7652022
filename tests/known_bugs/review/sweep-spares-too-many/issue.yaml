gravity: 3
kind: false failure
summary: "With 200 process ids a run packs and passes, but a sweep with one job leaves too many hosts unpacked and sets the seeds aside."
