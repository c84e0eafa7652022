gravity: 2
kind: false failure
summary: "`pytest --tidelock PATH`, with a space and no test's path, ignores pytest.ini and writes its runs beside the binary."
