%% fail.escript MODE: a process fails in that way, and the node goes on.
-mode(compile).

work("badarith") -> 1 div length(registered() -- registered());
work(_) -> {ok, _} = gen_tcp:connect({127, 0, 0, 1}, 9, []).

main([Spawner, Mode]) ->
    (list_to_atom(Spawner)):spawn(fun() -> work(Mode) end),
    timer:sleep(1000).
