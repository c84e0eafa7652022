//! A container's namespace of ids, in which its command is process 1.
//!
//! The kernel and the trace know every task by the host's id. A [`View`] translates each id that a guest
//! gives or is told.

use core::cell::RefCell;

use crate::prelude::*;

/// No task has this id.
const NOBODY: u32 = Pid::END;

/// The ids as some process knows them. By default they are the host's.
#[derive(Clone, Default)]
pub struct View(Option<Rc<RefCell<Namespace>>>);

/// An id keeps its meaning after its task has ended, since groups, signals and locks still name it.
#[derive(Default)]
struct Namespace {
    /// The host's id for 1, 2 and so on.
    outer: Vec<u32>,
    inner: BTreeMap<u32, u32>,
}

impl View {
    /// The first task that it [admits](Self::admit) is its process 1.
    pub fn new_namespace() -> Self {
        Self(Some(Rc::default()))
    }

    pub fn admit(&self, id: u32) {
        if let Some(namespace) = &self.0 {
            let Namespace { outer, inner } = &mut *namespace.borrow_mut();
            outer.push(id);
            inner.insert(id, outer.len() as u32);
        }
    }

    /// Returns its process 1, unless it is the host's view.
    pub fn init(&self) -> Option<Pid> {
        self.0.is_some().then(|| Pid(self.find(1)))
    }

    /// Returns what it calls the host's `id`, or 0 if that is outside.
    pub fn show(&self, id: u32) -> u32 {
        let Some(namespace) = &self.0 else { return id };
        namespace.borrow().inner.get(&id).copied().unwrap_or(0)
    }

    /// Returns the host's id for what it calls `id`. Zero stays zero.
    pub fn find(&self, id: u32) -> u32 {
        let (Some(namespace), 1..) = (&self.0, id) else { return id };
        namespace.borrow().outer.get(id as usize - 1).copied().unwrap_or(NOBODY)
    }

    /// Returns what it calls those of the host's `ids` that are inside.
    pub fn show_all(&self, ids: impl Iterator<Item = u32>) -> Vec<u32> {
        ids.map(|id| self.show(id)).filter(|&id| id != 0).collect()
    }
}

impl Kernel {
    /// The caller's.
    pub(crate) fn view(&self) -> &View {
        const HOSTS: &View = &View(None);
        self.tasks.process(self.pid()).map_or(HOSTS, |process| &process.view)
    }

    /// Returns the view of the container that runs the process at `origin` in the plan, if that is up.
    pub(crate) fn containers_view(&self, origin: u32) -> View {
        let mut all = self.tasks.processes();
        let init = all.find(|&(pid, process)| {
            process.origin == origin && process.is_alive() && process.view.init() == Some(pid)
        });
        init.map(|(_, process)| process.view.clone()).unwrap_or_default()
    }
}
