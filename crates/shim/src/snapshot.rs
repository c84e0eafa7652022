//! The shim's part in snapshots. See [`tidelock_protocol::snapshot`].
//!
//! Between two turns nothing is on the shim's stack, so a process is its mappings, their pages, the processor's
//! registers and a few fields of its [`Process`]. Like parking, this lies beneath the kernel and the translator, which
//! can't tell that they have been restored.

use alloc::vec::Vec;

use linux_raw_sys::general::{MAP_ANONYMOUS, MAP_PRIVATE, MAP_SHARED};
use tidelock_protocol::debug::{decode, encode};
use tidelock_protocol::mailbox::TurnReport;
use tidelock_protocol::parking::Names;
use tidelock_protocol::snapshot::{MappedFile, Mapping, Portrait, ProcessPortrait, Step};
use tidelock_protocol::world::World;

use crate::host::{self, HostState};
use crate::linux::{self, real};
use crate::pack::{self, Pack};
use crate::parking::stores::{Past, past};
use crate::process::{Process, host, space, this};
use crate::space::Space;
use crate::{counted, guard, heap, mailbox, memory_file, parking, saved_registers, watchdog};

/// The fields of a [`Process`] that a snapshot keeps.
struct Identity {
    host: &'static HostState,
    space: &'static Space,
    pack: Option<&'static Pack>,
    is_translated: bool,
    is_counted: bool,
    has_code_cache: bool,
    stays: crate::generated::Stays,
    calls_to_stay: u8,
    names: Names,
    guards: guard::Guards,
}

impl Identity {
    fn of_this_process() -> Self {
        // Whoever adds a field to `Process` must say here whether it outlasts a turn.
        let Process {
            host: _,
            space: _,
            pack,
            is_translated,
            is_counted,
            has_code_cache,
            stays,
            calls_to_stay,
            guards,
            // These belong to the real process, or to the real run.
            are_registers_saved: _,
            wants_traps: _,
            needs_dispatch: _,
            spill_file: _,
            mirror: _,
            ticks_in_shim: _,
            missed_ticks: _,
            mailbox: _,
            disturbance: _,
            x87_is_initial: _,
            extra_components: _,
            tracks_components: _,
            heap_bytes: _,
            parking: _,
            has_decoder_tables: _,
            inspector: _,
            // These mean nothing once the kernel has been entered.
            is_guest_cold: _,
            calls_to_look_at: _,
            meter: _,
            cause: _,
            generated_step: _,
            is_entry_stepped: _,
            debugger_step: _,
            stepper_waits_at: _,
            stored_page: _,
        } = this();
        Self {
            host: host(),
            space: space(),
            pack: pack.get(),
            is_translated: is_translated.get(),
            is_counted: is_counted.get(),
            has_code_cache: has_code_cache.get(),
            stays: stays.get(),
            calls_to_stay: calls_to_stay.get(),
            names: parking::names().get(),
            guards: guards.clone(),
        }
    }

    fn assume(self) {
        let process = this();
        process.host.set(Some(self.host));
        process.space.set(Some(self.space));
        process.pack.set(self.pack);
        process.is_translated.set(self.is_translated);
        process.is_counted.set(self.is_counted);
        process.has_code_cache.set(self.has_code_cache);
        process.stays.set(self.stays);
        process.calls_to_stay.set(self.calls_to_stay);
        process.guards.copy_from(&self.guards);
        parking::names().set(self.names);
        if self.pack.is_none() {
            heap::catch_up();
        }
        if self.has_code_cache {
            counted::prepare();
        }
        saved_registers::load_afresh();
        self.space.pid.set(linux::own_pid());
        self.space.merges_at_ns.take();
        self.space.cpu.set(mailbox::command().cpu);
        watchdog::make_up_for_lost_tick();
    }
}

/// The hosts that use this process's heap.
fn hosts() -> Vec<&'static HostState> {
    this().pack.get().map_or_else(|| [host()].into(), |pack| pack.hosts().collect())
}

#[cold]
pub fn portray() {
    let is_packed = pack::is_packed();
    let mut others = if is_packed { Vec::new() } else { host().spaces.ids() };
    others.retain(|&other| other != host::here());
    // The engine has moved this process to its worker.
    space().cpu.set(mailbox::command().cpu);
    let others = others.into_iter().map(|other| host::remote_call(other, portray_process));
    let processes = others.chain([portray_process()]);
    let processes =
        processes.map(|bytes| decode(&bytes).expect("it was encoded just now")).collect();
    let portrait = Portrait {
        heap_list_length: heap::parking().list_length(),
        memory_files: hosts().iter().filter_map(|host| host.memory_file.get()).collect(),
        processes,
    };
    mailbox::reply(&encode(&portrait));
}

fn portray_process() -> Vec<u8> {
    // That leaves a copy of the registers on the heap.
    saved_registers::save();
    saved_registers::restore();
    let mut identity = alloc::vec![0; size_of::<Identity>()];
    // SAFETY: there is room for it, and only `rebuild` looks at these bytes.
    unsafe {
        identity.as_mut_ptr().cast::<Identity>().write_unaligned(Identity::of_this_process())
    };
    encode(&ProcessPortrait {
        pid: linux::own_pid(),
        list_length: parking::list_length(),
        has_forked: past().get().has_forked,
        lost_zero_pages: past().get().lost_zero_pages,
        was_blind: crate::missed_ticks::was_blind(),
        identity,
    })
}

/// Makes a group out of a new process, whose heap is mapped and empty. Returns in each of the group's processes,
/// when a guest is to run there.
#[cold]
pub fn rebuild(world: World<'static>, is_pack: bool) {
    loop {
        let mut steps = mailbox::steps();
        while let Some(step) = Step::take(&mut steps) {
            match step {
                Step::CreateMemoryFile(fd) => assert_eq!(linux::create_memory_file(), fd),
                Step::OpenHeap(bytes) => heap::reopen(bytes, is_pack),
                Step::Map(mapping) => map(mapping),
                // SAFETY: it changes no byte.
                Step::Protect(pages, protection) => unsafe {
                    real!(mprotect, pages.start, pages.end - pages.start, protection);
                },
                Step::OpenList(length) => parking::open_list(length),
                Step::Park(header) => parking::adopt_list(header),
                Step::ParkHeap(header) => heap::parking().restore(header),
                Step::NoteLostZeros(lost_zero_pages) => {
                    past().set(Past { has_forked: false, lost_zero_pages });
                }
                Step::Become(identity) => {
                    assert_eq!(identity.len(), size_of::<Identity>());
                    // SAFETY: this build of the shim wrote it, and all that it points to is back in its place.
                    unsafe { identity.as_ptr().cast::<Identity>().read_unaligned() }.assume();
                }
                Step::Fork => {
                    parking::shared_heap::let_go();
                    match linux::fork_shim_alone() {
                        Some(_) => return host::begin_asleep(),
                        None => counted::discard_cache(),
                    }
                    parking::shared_heap::hold();
                }
                Step::Resume(at) => {
                    hosts().iter().for_each(|host| host.resume(world, at));
                    host::start_timers();
                    host::yield_turn(TurnReport::PAUSED, at);
                    return host::go_on();
                }
            }
        }
        mailbox::listen_as(linux::own_pid());
        mailbox::reply(&[]);
    }
}

fn map(Mapping { pages, protection, is_shared, file, offset }: Mapping) {
    let sharing = if is_shared { MAP_SHARED } else { MAP_PRIVATE };
    let (flags, fd) = match file {
        MappedFile::None => (sharing | MAP_ANONYMOUS, -1),
        MappedFile::Inputs => (sharing, crate::mirrors::file_for(offset, &pages)),
        MappedFile::Spill => (sharing, memory_file::spill_file()),
        MappedFile::Memory(fd) => (sharing, fd),
    };
    // SAFETY: a snapshot has only the mappings of guests and of the code cache, and this process has none yet.
    unsafe { linux::map(pages, protection, flags, fd, offset) };
}
