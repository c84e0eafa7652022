# Shared volumes

Hosts run side by side, so each has its own copy of a volume, and the verdict stops a run in which that showed. `mirror.rs` grew a rule for each
kind of change that had to reach the others, and still nobody could read what another had written.

Most such stops have one shape: a step makes keys or a configuration and ends, or a last check reads the servers' logs. So a host now shows the others
what it *has* at the paths that it changed, and not what it did. That needs no rule for each call.

- **When.** At a service's end, and at each change while somebody follows: in a quiet period, or for a job that depends on the host. Showing every write at all times would cost each database a copy of its files.
- **Nothing is merged.** Each entry names the version that it follows. A path that two hosts have changed stays as it is in each copy, and the verdict stops a run that looks at it.
- **Power.** What an ended service shows is put on its disk first, so no later cut takes back what others have read. That hides a missing `fsync` in such a step. If a cut may have taken what a running service has shown, the path counts as changed again.
- **Lag.** A service that only reads may see a running writer's file up to 10 ms late. One that also writes gets no such allowance.

## One machine

Locks, sockets and turns at one file can't be copied at all. Such services go on one host, as *tenants*: each has its image as a mount below `/.containers`,
which is its root, and an address among `eth0`'s. Each socket carries its tenant's number, and that keeps ports and loopbacks apart. A stack for each would have needed a link between them, and
a second copy of all that a kernel keeps of its network.

`import` joins nothing unasked. It can't tell from a Compose file whether services touch the same files, and joining takes away the partitions between them.
