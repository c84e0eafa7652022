gravity: 2
kind: false failure
summary: "A marked test that logs a caught AssertionError with its traceback and retries fails, and harmless_reports in the defaults doesn't excuse it."
