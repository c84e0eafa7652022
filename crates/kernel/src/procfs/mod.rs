//! What `/proc`, `/sys` and `/dev/pts` show. They look into every subsystem, so their tables lie here,
//! above those, while [`crate::filesystem::pseudo`] turns the tables into files.

/// A table of entries that each have one line of text, in groups by their [`Shape`].
macro_rules! lines {
    ($($shape:ident { $($name:literal: $value:literal,)* })*) => {
        &[$($(($name, Shape::$shape($value)),)*)*]
    };
}

mod block;
mod machine;
mod namespaces;
mod network;
mod notes;
mod pagemap;
mod process;
mod summary;
mod sys;
mod sysctl;
mod sysctl_net;
mod sysctl_tcp;

use crate::filesystem::Volume;
use crate::filesystem::pseudo::{Roots, Series, Shape, Subject, Table, line};

pub static ROOTS: Roots = &[
    (Volume::Proc, &machine::PROC),
    (Volume::Sys, &sys::SYS),
    (Volume::Terminals, &sys::TERMINALS),
];
