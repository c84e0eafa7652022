gravity: 3
kind: false pass
summary: "By reading, spinning handovers whose progress never shows in registers take 100 µs each, so a run can end before their failure."
