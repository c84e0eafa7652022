gravity: 3
kind: false pass
summary: "While no seed of a store has passed, a checker that passes anything on a sick machine overrules the true failures that the same command has found on a sound one. The command only warns."
tried: "A sick worker that fails seeds, and a sound one that then passes them, leave the same records in the same order. A failure that an earlier command has reported stands until `--retry`."
