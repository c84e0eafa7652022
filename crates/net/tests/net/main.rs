//! The crate through its public interface, in virtual time.

mod aims;
mod backlogs;
mod bbr;
mod datagrams;
mod dns;
mod hostile;
mod links;
mod nats;
mod queues;
mod scripts;
mod sockets;
mod support;
mod tampering;
mod throughput;
mod tunnels;
