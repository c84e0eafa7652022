"""On each boot, judges what the last power cut left of the last boot's random calls, and makes more.

The judge makes the same calls again in /dev/shm, and notes every state that they pass through. The
names and attributes that were left must be exactly one of those states, no earlier than the last
sync of a directory. Each page and size must be one that its file had since it was last synced.
"""
import contextlib, ctypes, mmap, os, random, shutil, signal, socket, stat, sys

PAGE, PAGES = 4096, 6
NAMES = ["a", "b", "c", "d", "d/a", "d/b", "e", "e/a"]
libc = ctypes.CDLL(None)
for skipped in sys.argv[1:]:  # To show that the judge notices.
    setattr(os, skipped, lambda fd: None)


def change_content(draw, path, synced):
    flags = draw.choice([0] * 6 + [os.O_TRUNC, os.O_DSYNC])
    with open(os.open(path, os.O_RDWR | os.O_CREAT | flags), "r+b", 0) as file:
        yield
        fd = file.fileno()
        size, inode = os.fstat(fd).st_size, os.fstat(fd).st_ino
        start = draw.choice([size, draw.randrange(4) * PAGE, draw.randrange(4 * PAGE)]) % (4 * PAGE)
        length = draw.choice([PAGE, 1 + draw.randrange(50), 1 + draw.randrange(2 * PAGE)])
        data, pages = draw.randbytes(length), range(start // PAGE, (start + length - 1) // PAGE + 1)
        match draw.randrange(12):
            case 0:
                os.ftruncate(fd, start)
            case 1:
                libc.fallocate(fd, draw.choice([0, 1, 3]), ctypes.c_long(start), ctypes.c_long(length))
            case 2:
                draw.choice([os.fsync, os.fdatasync])(fd)
                synced(inode, [*range(PAGES), "size"])
            case 3 | 4 if start + length <= size:
                with mmap.mmap(fd, 0) as view:
                    view[start:start + length] = data
                    if draw.randrange(2):
                        view.flush(pages[0] * PAGE, 1)
                        synced(inode, pages[:1])
            case _:
                os.pwrite(fd, data, start)
                synced(inode, pages if flags == os.O_DSYNC else [])


def make_calls(boot, synced):
    """Yields after each call that may change something."""
    draw = random.Random(f"{socket.gethostname()} {boot}")
    for _ in range(draw.randrange(80)):
        path, other = draw.choices(NAMES, k=2)
        with contextlib.suppress(OSError):
            match draw.randrange(30):
                case 0 | 1 | 2: os.rename(path, other)
                case 3: libc.renameat2(-100, path.encode(), -100, other.encode(), 2)
                case 4: os.link(path, other)
                case 5 | 6: os.unlink(path)
                case 7 | 8: os.mkdir(draw.choice("de"))
                case 9: os.rmdir(path)
                case 10: os.chmod(path, 0o700 | draw.randrange(0o100))
                case 11: os.setxattr(path, "user.mark", draw.randbytes(2))
                case 12 if draw.randrange(3) == 0:
                    os.fsync(os.open(".", os.O_RDONLY))
                    synced(None, ["names"])
                case _: yield from change_content(draw, path, synced)
        yield


def look(folder="."):
    """Yields each path with its inode number, its attributes and its bytes."""
    for entry in os.scandir(folder):
        path, status = entry.path, entry.stat()
        marks = [os.getxattr(path, name) for name in os.listxattr(path)]
        is_folder = stat.S_ISDIR(status.st_mode)
        content = b"" if is_folder else open(path, "rb").read()
        yield path, status.st_ino, (status.st_mode, status.st_nlink, marks), content
        if is_folder:
            assert os.path.samefile(path + "/..", folder), path
            yield from look(path)


def judge(boot):
    os.chdir(f"/var/tmp/{boot}")
    left = list(look())
    os.mkdir("/dev/shm/again"), os.chdir("/dev/shm/again")
    # `floors` has the earliest state to which each part of each inode may go back.
    states, floors = [[]], {}
    def synced(inode, parts):
        floors.update({(inode, part): len(states) for part in parts})
    for _ in make_calls(boot, synced):
        states.append(list(look()))

    def may_hold(inode, content):
        def versions(part):
            floor = floors.get((inode, part), 0)
            seen = [it[3] for state in states[floor:] for it in state if it[1] == inode]
            return seen if floor else seen + [b""]
        def has_version(page):
            part = slice(page * PAGE, min(len(content), (page + 1) * PAGE))
            return any(it.ljust(PAGES * PAGE, b"\0")[part] == content[part] for it in versions(page))
        sizes = [len(it) for it in versions("size")]
        return min(sizes) <= len(content) <= max(sizes) and all(map(has_version, range(PAGES)))

    def is_like(state):
        return len(state) == len(left) and all(
            (it[0], it[2]) == (found[0], found[2]) and may_hold(it[1], found[3]) for it, found in zip(state, left))
    assert any(map(is_like, states[floors.get((None, "names"), 0):])), f"boot {boot} left {[it[:3] for it in left]}"
    print("whole" if [it[::3] for it in left] == [it[::3] for it in states[-1]] else "damaged", flush=True)


boot = max(map(int, os.listdir("/var/tmp")), default=0)
if boot:
    judge(boot)
    shutil.rmtree(f"/var/tmp/{boot}")
os.mkdir(f"/var/tmp/{boot + 1}"), os.chdir(f"/var/tmp/{boot + 1}"), os.sync()
list(make_calls(boot + 1, lambda inode, parts: None))
signal.pause()
