//! A run, a bundle, a store or an image may come from anybody. Every reader of one goes through
//! these few mechanisms, so that each rule of `docs/security.md` is kept in one place.
//!
//! | rule | mechanism |
//! |---|---|
//! | no link is followed, and no device or pipe is opened | [`Directory`] |
//! | memory is in proportion to the size of the input | [`budget`], [`Allowance`] |
//! | holes stay holes | [`Sparse`] |
//! | text can't command a terminal, or forge a line | [`Escaped`] |
//! | nothing is overwritten | [`NewFile`] |
//! | other users can neither read nor change what is ours | [`private`] |
//! | a copy of a private file is private | [`Readers`] |

mod allowance;
pub mod budget;
mod directory;
pub mod drafts;
pub mod label;
mod new_file;
pub mod private;
mod readers;
mod sparse;
mod table;
mod text;

pub use allowance::{Allowance, Metered};
pub use directory::{Directory, Entry};
pub use new_file::{NewFile, create_directories, parent_of};
pub use readers::Readers;
pub use sparse::{Sparse, copy_sparse};
pub use table::aligned;
pub use text::{Escaped, Escaping};

use std::io;

/// The error for input that is malformed, as opposed to a machine that fails.
pub fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.to_string())
}
