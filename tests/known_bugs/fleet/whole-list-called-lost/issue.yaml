gravity: 3
kind: wrong answer
summary: "After expiry and one rotten journal bit outside any list of files, sweep SCENARIO --verify of other seeds on a new machine exits with 2 for a lost list that is whole, and fetch of an expired seed exits with 4."
