//! Mappings.

use super::prelude::*;

const READ_WRITE: u32 = PROT_READ | PROT_WRITE;

fn map_page(thread: &Thread, flags: u32) -> Pointer<u64> {
    Pointer::at(call!(thread, mmap(0, 4096, READ_WRITE, flags | MAP_ANONYMOUS, -1)).unwrap())
}

#[test]
fn a_child_shares_only_shared_mappings() {
    let main = Thread::boot();
    let (private, shared) = (map_page(&main, MAP_PRIVATE), map_page(&main, MAP_SHARED));
    main.set(private, 1);
    let child = main.fork();
    assert_eq!(child.get(private), 1);
    child.set(private, 2);
    child.set(shared, 3);
    assert_eq!((main.get(private), main.get(shared)), (1, 3));
}

#[test]
fn a_call_cannot_write_where_the_program_cannot() {
    let main = Thread::boot();
    let page = map_page(&main, MAP_PRIVATE);
    assert_eq!(call!(main, getrandom(page, 8)), Ok(8));
    call!(main, mprotect(page, 4096, PROT_READ)).unwrap();
    assert_eq!(call!(main, getrandom(page, 8)), Err(Errno::EFAULT));
    call!(main, munmap(page, 4096)).unwrap();
    assert_eq!(call!(main, mprotect(page, 4096, PROT_READ)), Err(Errno::ENOMEM));
}

#[test]
fn mremap_keeps_the_contents_and_madvise_drops_them() {
    let main = Thread::boot();
    let page = map_page(&main, MAP_PRIVATE);
    main.set(page, 7);
    let moved = call!(main, mremap(page, 4096, 1 << 20, MREMAP_MAYMOVE)).unwrap();
    assert_ne!(moved, page.address);
    assert_eq!(main.get(Pointer::<u64>::at(moved)), 7);
    call!(main, madvise(moved, 4096, MADV_DONTNEED)).unwrap();
    assert_eq!(main.get(Pointer::<u64>::at(moved)), 0);
}

#[test]
fn a_shared_mapping_and_its_file_are_the_same_bytes() {
    let main = Thread::boot();
    let file = main.create("file", "abcd");
    let mapping = Pointer::at(call!(main, mmap(0, 4096, READ_WRITE, MAP_SHARED, file)).unwrap());
    // A thread of the fake machine takes no page faults, so a call makes the page dirty.
    call!(main, getrandom(mapping, 1)).unwrap();
    main.set(mapping, *b"wxyz");
    assert_eq!(main.read_file("file").unwrap(), "wxyz");
    call!(main, pwrite64(file, "12", 2, 1)).unwrap();
    assert_eq!(&main.get(mapping), b"w12z");
}
