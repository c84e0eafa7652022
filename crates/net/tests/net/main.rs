//! The crate through its public interface, in virtual time.

mod aims;
mod backlogs;
mod bbr;
mod claims;
mod crowds;
mod datagrams;
mod dns;
mod holders;
mod hostile;
mod links;
mod nat_on_linux;
mod nats;
mod queues;
mod scripts;
mod sockets;
mod support;
mod tampering;
mod throughput;
mod tunnels;
