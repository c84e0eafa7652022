//! Replacing a program.
