gravity: 2
kind: false failure
summary: "When shrink takes a host out of its group it copies its template's text into the scenario, so the result still fails after the template is mended."
