# Measures

A run gave pass or fail, and no figure. A trial with gossipsub, Serf and Litecoin needed three parsers of percentiles, and its first
Litecoin curve had a p99 of 49 s, because rebooted nodes were in it.

## Where the figures are kept

| option | |
|---|---|
| compute them from the trace on demand | a store of 2,000 seeds means 2,000 traces to fetch, and an expired or screened seed has none |
| keep all samples beside the result | 8 bytes each: 1.9 MB for one link measure of the full Driftnet, in every fact |
| keep only a histogram | with 128 buckets to an octave a percentile is off by up to 0.4%. The difference that started this was 867 against 877 ms, or 1.2% |
| **seven exact percentiles, and a histogram** | a run, a check and a comparison are exact. Only a merged store has the 0.4%. A bucket that is used takes two or three bytes |

The bucket of a number is the top 19 bits of its `f64`, so there is no logarithm whose last bit could differ between machines.
The ledger holds the bytes after the fact, as it does `tested`, so a scenario with no measures has the facts that it had.

## Screened seeds

A screen keeps only events, which is enough for output and scrapes. With a measure of links the draft keeps all records until it is judged, and then deletes them.
Leaving such measures out would have let a bound pass on a screen that fails on the exact run. A screen doesn't meter computation, so `compare` refuses one.

## Who is excused

For a span that never ends, the first rule was "down at any later time".
Under churn that excuses nearly every host that missed a message, so `reached` would always be 100%. The rule is now "down within the time that the span may take",
which is `within` or the slowest sample. It holds for a span that ends after an outage too. A host that has yet to start, is paused, or has exited by itself is never excused, since each of those could hide a defect.

A repeated `from` line could begin a new span, or be ignored. The former makes a retried request look quick, so it is ignored, and counted.

## Scrapes

A helper process would need a program in each image, and would show in the verdict. The supervisor already made the kubelet's requests itself, so both now share `Dialogue`.
Only the lines of the metric are recorded.

## Cost

Four measures of the full Driftnet's 60 s (28 million calls, 15 million packets; two of output and two of links) took 7.1 to 7.6 core-s in three tries, and 3.5 to 5.2 s on 12 cores that
were shared with a load of 550. That was a `dev` build with only `runner` and `trace` fully optimised. The floor is to decode the trace once: the release's `trace output` takes 4.6 core-s for that.
An event's stored time is relative to the record before it, so calls and packets can't be skipped without a change of format.
