gravity: 2
kind: crash
summary: "Prepared files are held three times over with holes filled, outside any budget, so one empty 1 GiB disk image gets Tidelock killed on a 2 GiB machine, with no word."
