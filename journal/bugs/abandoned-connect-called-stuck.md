# The report called an abandoned connect stuck

**How it showed.** A peer dialled a host that was down, and closed its socket after 0.5 s. The report listed the connection as stuck until the end of the run.

**Cause.** A socket that is closed before its SYN is answered sends nothing, and the report knew a close only by a FIN or a reset.

**Fix.** A SYN that isn't repeated when its timer is due shows that the socket has gone. That needs no new record, and holds for a connect that times out or loses its power too. Runs before format 10 are shown as their own builds showed them, as `formats.rs` demands.

**Test.** `views::a_connection_that_is_abandoned_while_it_opens_is_closed_and_not_stuck`.

**Cost.** The time of the close is that of the missing SYN. A connect that is abandoned after its last SYN of the run, with the next not yet due, still shows as stuck.

**Found by** a trial as a new user.
