gravity: 2
kind: false pass
summary: "With --screen --detach a sample that disagrees with its exact run makes nothing run again, and results shows a failing seed as screened with exit 0 and no warning."
