//! Real keepers on real etcd, through their client. The decisions at a keeper's start are also
//! tested in every order by a model, in `crates/fleet/src/keeper/model.rs`.

mod access;
mod disks;
mod election;
mod impostors;
mod inputs;
mod load;
mod moving;
mod names;
mod receipts;
mod rig;
mod roles;
mod serving;
mod simulated;
mod skipping;
mod snapshots;
mod starts;
mod upgrade;
