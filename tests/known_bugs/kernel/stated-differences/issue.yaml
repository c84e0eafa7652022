gravity: 2
kind: wrong answer
summary: "A host's figures about itself are silently made up: untouched pages count as resident, free memory never falls, and faults, context switches and a process's I/O stay zero."
