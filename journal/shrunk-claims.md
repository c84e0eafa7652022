# What a shrunk scenario claims

**The problem.** A sweep fails if a listed fault strikes in no seed, or no seed meets an assertion. A shrunk scenario is swept as a regression test, on a program that `shrink` has never seen.

| option | verdict |
|---|---|
| turn each call site into a time | A narrow window is then missed under other seeds, and some sites remain |
| keep all that meets each assertion | The buggy program may die first, and an assertion that needs a removed fault is never met |
| waive every claim | A listed fault that no longer strikes, or a log that is no longer written, would pass in silence |
| **waive only what the original never asked, or asked of the whole** | Chosen: `must_strike: false` on chaos's strikes, and a `must_reach` of only the assertion that failed |

Each waiver is in the file, on the line that it is about. A listed fault must still strike, at the one time that the run drew for it.
