# A defect passed if its chain of exceptions quoted a peer's traceback

**How it showed.** A client's `ConnectionError` quoted its server's traceback, and its handler failed an assertion. It logged both to a file, exited with 1 and was restarted. The run passed. So it did with an own traceback behind a stranger's and the prefix `ERROR | `, or in a group.

**Cause.** [A stranger's traceback was left out](strangers-traceback-hides-own.md) with all that seemed chained to it.

**Fix.** Each traceback is judged alone (`kernel/src/process/script_stacks.rs`), and of a stranger's only the frames and the exception's line are left out. What has led to a stranger's exception is a stranger's too, but not what follows it.

**Test.** `endings::a_strangers_traceback_hides_no_later_link_of_a_chain_and_no_group`.

**Cost.** None.

**Found by** an independent tester of earlier fixes.
