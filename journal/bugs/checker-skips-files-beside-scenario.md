# A checker that computed the names of its expected files found none, and passed

**How it showed.** A checker compared the output with each `answer.*` beside the scenario, or with the one for its seed if that existed. Neither was pinned, so a wrong program passed.

**Cause.** Only unpinned *folders* were watched, only for a listing, and only if the check had no `files` and its script seemed to ask for its own folder. Linux tells of no failed look-up.

**Fix.** Every unpinned file below the scenario's folder has a stand-in with its name and size, so the look-up succeeds, and to open one is undecided. That holds for every checker, so the guess about scripts is gone, and so is the excuse for a walk through all folders. Folders with no pinned file get 1,000 stand-ins in all, and to list one beyond that is undecided too.

**What was rejected.** To pin the names, or make the listing an input, would keep a sweep from being resumed after any new log beside the scenario. To ask about each listing of the folder would ask about each Python script, whose imports list it.

**What is left.** A fleet's worker doesn't have the folder, and so has no stand-ins. Only the seed that the submitter runs itself can show the lack. A name that is computed with no listing is also missed if it is hidden, or lies beyond the 1,000.

**Test.** `checked_files::a_checker_does_not_pass_for_want_of_a_file_beside_the_scenario`, the one after it, and `planted.rs`. `checkers::all_that_a_checker_finds_in_the_scenarios_folder_is_pinned` asked that an unpinned file be absent. It now asks that its bytes reach neither the checker nor the store.

**Cost.** Up to 1,000 more empty files for each run of a checker, besides those in its own folders. A checker that reads whatever it finds there, as pytest does its settings, needs those in `files`.

**Found by** an independent review of what the journal admits.
