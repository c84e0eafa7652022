# A datagram to the same host gave its sender no edge

**How it showed.** A sender that sent one datagram for each `EPOLLOUT` edge stalled after the first.

**Cause.** Room was announced only when a datagram went onto the link.

**Fix.** One that stays on the host announces it at once.

**Test.** `edges` in the guest `socket_thresholds`.

**Cost.** An edge-triggered poller of such a socket wakes after each send, as on Linux. Not measured.

**Found by:** an independent test of real programs.
