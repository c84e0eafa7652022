gravity: 2
kind: wrong answer
summary: "Under execution: native, a loop with many calls in a round sees its event more than 1 ms late, and a job that polls between its parts is slowed, so a run can end before its failure."
tried: "`execution: native` asks for slowed polls, and a job that polls makes the same calls as a wait. The default execution is on time."
