# A ladder of plans

**The problem.** Shortcuts had no last resort. A note in the cache [stopped seeds that had passed](bugs/one-seed-unpacks-all.md), [merging](bugs/merging-exhausts-mappings.md) ended runs, a run [began again without bound](bugs/restart-for-each-path.md), and the commands that look into a run [had no plan at all](bugs/debugging-never-packs.md).

**The rule.** A plan keeps apart what this run's attempts have *proved* and what it only *guesses*: cached notes, and a blanket over all hosts once three kinds have needed the same. Any error with a guess in force begins again with none, and only an error on that rung is reported.

| option | |
|---|---|
| The last rung is one fixed plan: all hosts watched and metered, and none packed | It doesn't exist on a machine that is short of ids, and watching costs mappings itself. Not built. |
| Any error begins again with no merging either | A run that is out of memory would be made twice, the second time with more. So only a refused mapping does that. |
| Notes that led to an error stay in the cache | Each later seed would pay for a failed attempt. They are dropped, and learnt again where needed. |
| Lack of ids is a failed attempt, and a change | A placement can be checked before any process starts. So it is simply made again, with the rare and the spared hosts packed too. |
| **Proved and guessed** | 30 programs begin again 3 times in place of 30. A run with no notes has no more attempts than before. |

**Real mappings.** One count of them would have to know how Linux joins mappings, which depends on their history. So Linux keeps the account, and the guest comes first: on `ENOMEM`, parking and the watch on first stores give theirs back, and merging is given up by a new attempt.

**Errors that are not doubted.** An interruption, a changed input and a failed write of the trace come with any plan. A sweep's run that asks for more ids is doubted only if the machine lacks them, or each seed would pay for finding its obstacle twice.
