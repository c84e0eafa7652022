# A handler in Python hid a defect by naming it, and a server was blamed for the words "Unhandled exception in"

**How it showed.** Under a `restart` policy, `except KeyError: logging.exception('fatal'); sys.exit(1)` passed if `logs` didn't list the file. So did a handler that logged only the `repr` of an `AssertionError` there.
And a server that logged a request's `KeyError` as `Unhandled exception in handler`, and ran on, could not be decided.

**Cause.** [A clause that names the exception](handled-stack-elsewhere-blamed.md) was taken to be ready for bad input, whatever it did. A line with no stack was never heard. Those three words were taken for `asyncio`'s.

**Fix.** A clause that itself exits is ready for nothing. A stack, or a single line that names an error, also counts if Python fails within half a second and [has not served on](collected-report-passes.md). Only the whole phrases of `asyncio`, and of `_thread` before Python 3.8, mark a report.

**Tests.** `endings::a_handler_that_logs_to_a_file_and_exits_hides_no_defect_by_naming_it` and `a_server_may_call_an_exception_unhandled_and_run_on`.

**Cost.** A server that logs bad input, and fails within half a second with no sign of a lost peer, needs `harmless_reports`. [A slower way out still passes](packed-report-passes.md).

**Found by:** not recorded.
