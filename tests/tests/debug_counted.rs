//! The tests of `debug.rs` again, on runs that are counted.

#[path = "debug.rs"]
mod debug;
