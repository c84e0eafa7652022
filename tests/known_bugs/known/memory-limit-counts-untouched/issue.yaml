gravity: 3
kind: false failure
summary: "Memory_limit kills a daemon for pages that it never touched."
