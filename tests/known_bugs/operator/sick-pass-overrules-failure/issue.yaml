gravity: 3
kind: false pass
summary: "While no seed of a store has passed, a checker that passes anything on a sick machine overrules its true failures when the sweep is resumed there. The command only warns."
no_fix: "A checker that has failed every seed for lack of a library, and passes them on the mended machine, leaves the same records in the same order."
