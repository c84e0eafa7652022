# A defect passed if its class or its program had no source

**How it showed.** A thread ended with a subclass of `AssertionError` that `type()` had made, and the run passed. So did any subclass in a last message or a mapped log, a defect that a library caught in a program given with `-c`,
and in Java 11 [a class from no known file](unknown-class-passes.md).

**Cause.** A class was [looked up only in sources](library-report-passes.md), and only for a plain write. A frame in `<string>` was nobody's. HotSpot 11 has other fields between a name and its length.

**Fix.** If no source tells, the interpreter's heap is searched for the exceptions of that name, by their tuples of bases (`kernel/src/process/python_classes.rs`). It counts if all of them derive from `AssertionError`.
With `-c`, a function in `<string>` is the program's, except in a worker of `multiprocessing`. To count every such frame blamed a package that handled the errors of `eval`, as an independent tester found. Another found the same for comprehensions and for the methods that `dataclasses` makes, so those few count only if the command names them. A third found that to ask this of every special method let a defect pass, and a fourth that a path such as `app/__init__.py` passed for the name. Symbols are known in the forms of Java 11, which was tried, and of 8, which was not.

**Tests.** `endings::a_package_may_handle_the_errors_of_text_that_it_evaluates`, `a_subclass_of_assertion_error_needs_no_source`, `a_subclass_of_assertion_error_counts_in_a_message_and_in_a_mapping` and `a_library_that_catches_the_defect_of_a_program_with_no_file_hides_nothing`;
the kernel's `a_symbol_is_found_in_each_versions_form_and_a_string_is_not`.

**Cost.** A host's Python heap is read once for each name of an exception that is not built in. Before Python 3.12 that is skipped if `AssertionError` has no subclass. A class with no source that shares its name with another kind of exception, or is gone by then, is still not known.

**Found by** its author, for messages and mapped logs, while fixing the rest, whose finder is not recorded.
