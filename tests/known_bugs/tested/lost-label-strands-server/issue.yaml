gravity: 3
kind: false failure
summary: "A shelf or keeper whose damaged disk has lost only its label file refuses its own folder with exit 2 for good, where the manual says that a damaged disk needs nothing."
