# Checks of the promises

Every run of [the promise check](../tests/promises/README.md), against [the list](../tests/promises/promises.md), by somebody who didn't write the code.
The seeds were chosen before the first run, and no run is left out.
