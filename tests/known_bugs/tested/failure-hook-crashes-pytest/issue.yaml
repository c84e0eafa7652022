gravity: 2
kind: crash
summary: "With the failure hook from pytest's own manual in conftest.py, the first simulated test that fails ends pytest with INTERNALERROR, with no seed, replay command or later tests."
