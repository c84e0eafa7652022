# Spans that come again, or never end

**Problem.** Three false passes had one cause: a line that gave no sample was dropped. An id's second span, a client's own lost request, and an old span that was open at the end all weighed nothing.

**The oracle** (`crates/runner/src/measures/oracle.rs`) draws 80,000 runs whose true spans are known: five workloads, with no ids, reused ids or fresh ones, with and without `within`. Answers are lost or late, lines are repeated, hosts leave, and the run ends at any time.
If a host that was up left a line unanswered beyond the bound, the check must not pass. If all were answered in time, it must pass, with the true figures.

**The rule.** Each line that a host must answer begins a span there, unless one with its id is open. What is open when it is excused counts as a sample of at least its age.

Most of these options were settled by argument.

| question | option | |
|---|---|---|
| a line while its span is open | a span of its own, in a queue | each retry of a request would be missed |
| | a new start | a retried request would look quick |
| | always undecided | no client that retries could pass |
| | **a retry if it has an id and the span ends in time, and otherwise a doubt** | the doubt counts as missed, if `reached` rests on it |
| which lines a host must answer, without `same_host` | all | two clients that each count from 1 would miss each other's requests |
| | its own, if it has any with that id | a host that had once been the leader would owe no later failover |
| | its own, unless some host ends that id before it has begun it | the first guess. The oracle broke it with an id whose first round had been lost |
| | **its own, unless some host ends any id before it has begun it** | |

**What is left.** If hosts take turns to print one id, each answers its own line, and no host ever answers another's, that is taken for requests. A run of clients that count their own requests has just the same lines.
