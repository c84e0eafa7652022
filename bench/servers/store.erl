%% Keeps what is PUT, and answers each GET with it.
-module(store).
-export([main/1]).

main([Address, Port]) ->
    ets:new(values, [named_table, public]),
    {ok, Ip} = inet:parse_address(Address),
    Options = [binary, {ip, Ip}, {active, false}, {reuseaddr, true}, {nodelay, true}, {backlog, 128}],
    {ok, Listener} = gen_tcp:listen(list_to_integer(Port), Options),
    accept(Listener).

accept(Listener) ->
    {ok, Socket} = gen_tcp:accept(Listener),
    spawn(fun() -> serve(Socket) end),
    accept(Listener).

serve(Socket) ->
    inet:setopts(Socket, [{packet, http_bin}]),
    case gen_tcp:recv(Socket, 0) of
        {ok, {http_request, Method, Key, _}} ->
            Value = answer(Socket, Method, Key, content_length(Socket, 0)),
            Length = integer_to_list(byte_size(Value)),
            ok = gen_tcp:send(Socket, ["HTTP/1.1 200 OK\r\nContent-Length: ", Length, "\r\n\r\n", Value]),
            serve(Socket);
        {error, closed} -> ok
    end.

content_length(Socket, Length) ->
    case gen_tcp:recv(Socket, 0) of
        {ok, {http_header, _, 'Content-Length', _, Text}} -> content_length(Socket, binary_to_integer(Text));
        {ok, {http_header, _, _, _, _}} -> content_length(Socket, Length);
        {ok, http_eoh} -> Length
    end.

answer(_, 'GET', Key, _) -> ets:lookup_element(values, Key, 2);
answer(Socket, 'PUT', Key, Length) ->
    inet:setopts(Socket, [{packet, raw}]),
    {ok, Body} = gen_tcp:recv(Socket, Length),
    ets:insert(values, {Key, Body}),
    <<>>.
