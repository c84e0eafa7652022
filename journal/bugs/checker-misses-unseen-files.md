# A checker passed on files that it was never shown

**How it showed.** A loop over `db*/app/data/*` was empty if `app` was a bind of the project and no guest had looked there. So was one over a folder of the scenario's whose name the checker computed.

**Cause.** To list either would make an input of the whole project.

**Fix, in part.** A host looks up the paths that its checkers spell from a bind's name on. A checker that asks for its own folder, and has no `files`, finds the other folders there empty and watched. If it lists one, it is undecided.

**What is left.** A computed path or a pattern at the top of such a bind, a walk or a computed pattern of files beside the scenario, and a worker that doesn't have the scenario's folder. To see each failed look-up would take tracing the checker.
Two cures for a walk through the bind were weighed, and not built. To call it undecided would fail each correct `! grep -r ERROR .`. To show it the whole project would have it find its pattern in the scenario itself, and a sweep upload all that it opens.

**Test.** `checked_files::a_checker_sees_what_it_names_in_a_bind_of_the_project` and the test after it.

**Cost.** Those paths become inputs. A host's plan has a new field.

**Found by:** an independent test of earlier fixes.
