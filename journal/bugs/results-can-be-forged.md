# Whoever may write to a store can forge a result

**How it shows.** A writer whose `grep` is `true` stores a pass for a failing seed, and `verify` believes it. `tests/known_bugs/operator/results-can-be-forged` shows it.

**Why it stays open.** A signature would say who wrote a result, and not that it is true. Only a second run by somebody else shows that, which doubles every sweep. `replay` does it for one seed. Certificates that expire or can be revoked would be a new feature.

**Found by:** not recorded.
