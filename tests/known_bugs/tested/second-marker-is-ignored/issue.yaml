gravity: 2
kind: false pass
summary: "A tidelock marker on a subclass or on a pytest.param is silently ignored if the base or the function has one too, so its scenario is never run and the test passes."
