//! Test suites that nobody here wrote, run inside Tidelock.

mod cpython;
mod exceptions;
mod go;
mod harness;
mod liburing;
