# A checker made inputs of a whole project

**How it showed.** With `bind: .`, an edited note changed the digest, and `replay` refused.

**Cause.** Every bind was listed on the record, to show the checker unchanged files.

**Fix.** A bind of the scenario's folder, or of one above, shows only what the host looked up. Other binds are still listed, or a replica that never touched its ledger would pass. Listing off the record, which would serve both, is not done.

**Test.** `checked_files::a_bind_of_the_project_makes_no_input_of_what_nobody_looks_up`.

**Cost.** A checker doesn't see the project's files that its host never looked up.

**Found by:** an independent test of earlier fixes.
