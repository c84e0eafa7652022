# A NAT dropped every packet if some process could give orders

An order may give any host a new address, so with `may_order` each host was ready to move. Such a host dropped the packets that were not for its present address,
and for a NAT that is all that it forwards. The trace said `host_down`.

A host now drops only what is sent to one of its own former addresses. `routers_forward_although_a_process_may_give_orders` in `tests/tests/population.rs` has the case.

**Found by** a trial of `own_nat` together with orders.
