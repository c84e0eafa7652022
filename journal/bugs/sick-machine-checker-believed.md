# A checker's failure on a sick machine was believed

**How it showed.** A checker lacked a library before any seed had passed, or met a disk that was full for a moment. The seed stayed failed for good.

**Cause.** [A control](../machines-trouble.md) needs a seed that has passed, and saw the disk only afterwards. A missing module ends Python with 1, as a violation does.

**Fix.** The worker records that no pass has vouched for such a failure. A submitter *doubts* it, once a seed has passed or when it starts, and the run is made again. A pass with the same digest then takes
the place of the doubted results and their traces. With no pass in the store only one run is tried, so a sweep whose seeds all rightly fail is not made anew at each resume.
The disk is [watched while the checker runs](checker-short-of-inodes.md).

**What was rejected.** To go by the checker's words would let a guest's text void a true failure. To repeat each failed checker and believe the second answer would pass a checker that finds a true violation only now and then.
So two verdicts with no doubt between them are still `NONDETERMINISTIC`. That includes a first failure on a sick machine whose rerun passes on a sound one.
To forgive the result, as a repair does, would leave its trace with the old verdict for `fetch` and `collect` to prefer. So the doubt names the blobs.

**What is left.** A checker that passes anything on a sick machine, such as `! python3 judge.py`, can overrule a true failure there. The command warns of each overruled seed.
`tests/known_bugs/operator/sick-pass-overrules-failure` shows it. A sick machine and then a sound one leave the same records as the other way round, so any rule is wrong for one of the two.
To try the checker on an empty run doesn't help, since a sound `! grep` passes that too.

**Test.** `seeds_that_a_sick_checker_failed_before_any_had_passed_pass_on_the_mended_machine` and the three after it in `second_runs.rs`, and `a_first_seed_that_a_sick_submitter_has_failed_passes_on_a_sound_worker` in `workers/blame.rs`.

**Cost.** One more run and trace for each seed that a checker failed before the first pass, and one for each resume of a store with no pass.

**Found by:** the author of that control.
