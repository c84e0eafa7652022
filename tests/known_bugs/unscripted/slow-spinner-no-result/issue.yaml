gravity: 3
kind: hang
summary: "A spinner that keeps moving new data, or is slow and keeps printing, can use up cpu_budget and give no result, unless its host has execution: counted."
tried: "Such a loop does what a compiler or a database's recovery does. To count it by default would make the start of every large program dearer."
