% Pairs of different bugs of one kind: `escript pairs.erl KIND a|b`.
-module(pairs).
-export([main/1, compact/1, replicate/1]).
-mode(compile).

compact(Answer) -> ok = Answer, compacted.
replicate(Answer) -> ok = Answer, replicated.

main([Kind, Way]) ->
    Job = case Way of "a" -> fun compact/1; "b" -> fun replicate/1 end,
    case Kind of
        "process" -> spawn(fun() -> Job(error) end), timer:sleep(2000);
        "main" -> Job(error)
    end.
