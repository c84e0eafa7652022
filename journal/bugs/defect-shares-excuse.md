# Open: a defect shares the excuse of one like it

**How it shows.** Under a `restart` policy three kinds of wrapper pass: one that ignores an assertion in eight starts, and fails for it in the ninth; one that ignores an assertion which a command in its background has also reported; and one whose command fails an assertion, succeeds when it is run again, and is then reported by another command that fails.

**Cause.** [Controls](client-excuses-server.md) are spared. Starts that fail alike share an answer, only the last of a wrapper's like defects is tried, and a command that has succeeded since is taken for a loop that waits. Commands that differ only in words with digits count as one.

**What was tried.** The second start used to share the first one's excuse; now [eight are tried](second-start-shares-excuse.md). With no bound, each start of a wrapper that keeps failing costs three runs of the whole scenario. Without the rule for loops, `until is-up; …; client` was undecided in 1 of 16 chaotic seeds. Trying every like defect has not been built.

**Script.** `tests/known_bugs/verdicts/defect-shares-excuse`.
