//! Open files. A descriptor names an [`OpenFile`], which has the flags and the position, and
//! that holds an [`Object`]: the pipe, socket or inode behind it.

mod descriptors;
mod object;

use core::any::Any;
use core::ops::{Index, IndexMut};

use crate::filesystem;
use crate::prelude::*;
use crate::slab::Slab;

pub use descriptors::{Descriptor, Descriptors, Fd};
pub use object::{Object, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId(u32);

impl FileId {
    pub const MAX: Self = Self(u32::MAX);
}

pub struct OpenFile {
    pub object: Rc<dyn Object>,
    /// The access mode and status flags, as `F_GETFL` reports them.
    pub flags: u32,
    pub position: u64,
    /// Where it was opened, if that was in the file system.
    pub node: Option<filesystem::Node>,
    references: u32,
}

impl OpenFile {
    pub fn is_nonblocking(&self) -> bool {
        self.flags & linux_raw_sys::general::O_NONBLOCK != 0
    }

    /// The object, if it is a `T`.
    pub fn object_as<T: Object>(&self) -> Option<Rc<T>> {
        (self.object.clone() as Rc<dyn Any>).downcast().ok()
    }
}

#[derive(Default)]
pub struct OpenFiles(Slab<OpenFile>);

impl OpenFiles {
    /// The caller holds the one reference, and passes it to a descriptor or releases it.
    pub fn open(&mut self, object: Rc<dyn Object>, flags: u32) -> FileId {
        FileId(self.0.insert(OpenFile { object, flags, position: 0, node: None, references: 1 }))
    }

    pub fn retain(&mut self, file: FileId) {
        self[file].references += 1;
    }
}

impl Index<FileId> for OpenFiles {
    type Output = OpenFile;

    fn index(&self, file: FileId) -> &OpenFile {
        &self.0[file.0]
    }
}

impl IndexMut<FileId> for OpenFiles {
    fn index_mut(&mut self, file: FileId) -> &mut OpenFile {
        &mut self.0[file.0]
    }
}

impl Kernel {
    pub(crate) fn release_file(&mut self, file: FileId) {
        self.files[file].references -= 1;
        if self.files[file].references == 0 {
            self.files[file].object.clone().release(self, file);
            filesystem::on_release(self, file);
            self.files.0.remove(file.0);
        }
    }
}

/// Something has happened on a channel that `file` watches under `key`.
pub fn on_event(_kernel: &mut Kernel, _file: FileId, _key: u64, _events: Events) {}
