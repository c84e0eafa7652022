gravity: 1
kind: false pass
summary: "A server that stops answering for its metrics when overloaded passes a bound on their max, with 28 of 29 scrapes missed, where missed spans would be undecided."
