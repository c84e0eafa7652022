# What a whole fleet is, whose date counts, and who pays

An independent test found three fleets that finished no run and were called whole: one with a full bucket, one with a shelf that couldn't call the keepers, and one with a shelf whose date was wrong.
In each, the status rested on what a keeper can read, and runs need what a client can write. The options below were weighed on paper, and none was timed.

## Whole

| option | outcome |
|---|---|
| `fleet status` writes by itself | A reader's plan may not write, and a dashboard may be outside the shelves' firewall |
| Workers report a job that they put back | That comes after 60 to 120 s, and stays true of nothing while the job is made again |
| A shelf is unwell if its date is far from the keepers' | No threshold is right: an hour matters only in a plan's last hour |
| **Servers say when they would refuse a client** | Chosen. It shows on an idle fleet, but only for the causes that we know |
| **Workers say in each call why their writes fail** (`ledger/src/stall.rs`) | Chosen too. It shows any cause, but only while there is work |

A stall counts only if no worker has stored a run for as long, so one worker behind a bad firewall raises no alert while others work.
A refusing shelf is reported as *silent*, with its reason, since clients of 0.11.0 can't read a new condition, and must not call it whole.

## Dates

Keepers took a leap of the date for a restored snapshot. That added one case to what monotonic clocks show: a majority restored together, and only once a date had been put right, which races with its first answer.

| option | outcome |
|---|---|
| Suspect a leap only if all who answer have one | One time server steps them all, and the fleet stops as before |
| Suspect only a long leap | A wrong date can be wrong by any amount |
| Wait a while after a leap, and then go on | Neither safe nor live, and one more rule |
| **Ignore the date** | Chosen. The manual asks for restores one at a time, and a fact that is denied comes back from the other journal or a receipt |

For the same reason a server's word that a plan has expired only turns a client away from that server.

## Costs

A worker's own time, for storing and watching runs, can't be told apart by sweep, since connections and threads are shared. To split it evenly among the jobs under way would
let one user's large inputs use up another's short hunt, which then passes. So a sweep pays only while it is alone. The error is then always a hunt that does a little more.
