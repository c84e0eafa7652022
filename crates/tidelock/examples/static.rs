//! The same program under a second name, which `cargo xtask dist` links statically.

#[path = "../src/main.rs"]
mod program;

fn main() {
    program::main();
}
