gravity: 2
kind: hang
summary: "Keepers lose their seats under load with no fault, and millions of results may unseat one."
