//! What `cargo xtask` and its second binary, `chores`, have in common.

pub mod setup;
