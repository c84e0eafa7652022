gravity: 3
kind: false failure
summary: "A guest with 40,000 files mapped beyond their ends, which Linux holds, has no result, since each takes two real mappings."
