//! A process's table of descriptors. Each entry holds one reference to its open file.

use alloc::rc::Weak;
use core::cell::RefCell;

use tidelock_protocol::prefetch::PrefetchBudget;

use crate::prelude::*;

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub file: FileId,
    pub close_on_exec: bool,
}

/// Only `CLONE_FILES` between processes shares a table, so nobody else pays for the indirection.
pub enum Descriptors {
    Own(Table),
    Shared(Rc<RefCell<Table>>),
}

#[derive(Clone, Default)]
pub struct Table {
    slots: Vec<Option<Descriptor>>,
    /// No slot below this one is free.
    search_from: usize,
    /// Empty slots that blocked calls will fill, for as long as their claim is held.
    reserved: Vec<(Fd, Weak<()>)>,
}

impl Table {
    fn is_reserved(&self, index: usize) -> bool {
        self.reserved.iter().any(|(fd, claim)| fd.0 as usize == index && claim.strong_count() > 0)
    }
}

impl Default for Descriptors {
    fn default() -> Self {
        Self::Own(Table::default())
    }
}

impl Descriptors {
    fn read<T>(&self, read: impl FnOnce(&Table) -> T) -> T {
        match self {
            Self::Own(table) => read(table),
            Self::Shared(table) => read(&table.borrow()),
        }
    }

    fn change<T>(&mut self, change: impl FnOnce(&mut Table) -> T) -> T {
        match self {
            Self::Own(table) => change(table),
            Self::Shared(table) => change(&mut table.borrow_mut()),
        }
    }

    pub fn prefetch(&self, prefetch_budget: PrefetchBudget) {
        self.read(|table| prefetch_budget.table(&table.slots));
    }

    pub fn get(&self, fd: Fd) -> Result<Descriptor, Errno> {
        self.read(|table| table.slots.get(fd.0 as usize).copied()).flatten().ok_or(Errno::EBADF)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fd, Descriptor)> {
        let all = (0..self.read(|table| table.slots.len() as i32)).map(Fd);
        all.filter_map(|fd| Some((fd, self.get(fd).ok()?)))
    }

    /// The size that Linux's table would have grown to.
    pub fn capacity(&self) -> usize {
        self.read(|table| table.slots.len()).next_power_of_two().max(64)
    }

    pub fn lowest_free(&mut self, least: usize) -> usize {
        self.change(|table| {
            let is_empty = |index: &usize| table.slots.get(*index).is_none_or(Option::is_none);
            let lowest = (table.search_from..).find(is_empty).expect("the table is finite");
            let free = (least.max(lowest)..).find(|it| is_empty(it) && !table.is_reserved(*it));
            table.search_from = lowest;
            free.expect("the table is finite")
        })
    }

    pub fn is_reserved(&self, fd: Fd) -> bool {
        self.read(|table| table.is_reserved(fd.0 as usize))
    }

    /// Keeps `fd` from being chosen for as long as the result is held.
    pub fn reserve(&mut self, fd: Fd) -> Rc<()> {
        let claim = Rc::new(());
        self.change(|Table { reserved, .. }| {
            reserved.retain(|(_, claim)| claim.strong_count() > 0);
            reserved.push((fd, Rc::downgrade(&claim)));
        });
        claim
    }

    /// Returns what was there, whose reference is now the caller's.
    pub fn set(&mut self, fd: Fd, descriptor: Option<Descriptor>) -> Option<Descriptor> {
        let index = fd.0 as usize;
        self.change(|Table { slots, search_from, .. }| {
            if index >= slots.len() {
                slots.resize(index + 1, None);
            }
            *search_from = index.min(*search_from);
            core::mem::replace(&mut slots[index], descriptor)
        })
    }

    /// The table of a child process. `retain` is to count each reference that it gains.
    pub fn inherit(&self, retain: impl FnMut(FileId)) -> Self {
        self.iter().map(|(_, descriptor)| descriptor.file).for_each(retain);
        Self::Own(Table { reserved: Vec::new(), ..self.read(Table::clone) })
    }

    /// The same table, for another process.
    pub fn share(&mut self) -> Self {
        let table = match self {
            Self::Own(table) => Rc::new(RefCell::new(core::mem::take(table))),
            Self::Shared(table) => table.clone(),
        };
        *self = Self::Shared(table.clone());
        Self::Shared(table)
    }

    /// Those of `all`, with only one of any that are the same table.
    pub fn distinct<'a>(all: impl Iterator<Item = &'a Self>) -> impl Iterator<Item = &'a Self> {
        let mut seen = BTreeSet::new();
        all.filter(move |descriptors| {
            descriptors.read(|table| seen.insert(core::ptr::from_ref(table)))
        })
    }

    /// Makes this a copy, if another process has the table too. Returns whether it has.
    pub fn unshare(&mut self, retain: impl FnMut(FileId)) -> bool {
        let is_shared = matches!(self, Self::Shared(table) if Rc::strong_count(table) > 1);
        if is_shared {
            *self = self.inherit(retain);
        }
        is_shared
    }
}
