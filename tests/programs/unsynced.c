// Does one thing to its files, chosen by its argument, and waits for the power to fail. On the next
// boot it prints what is left.
#include "files.h"
#include <sys/mman.h>
#include <sys/xattr.h>

#define PAGE 4096L

static void commit(void) { MUST(fsync(open(".", O_RDONLY))); }

// Fills a page with one letter.
static void fill(int fd, long page, char letter) {
    char bytes[PAGE];
    MUST(pwrite(fd, memset(bytes, letter, PAGE), PAGE, page * PAGE));
}

static void act(const char *how) {
    put("text", "old"), put("other", "other");
    int pages = MUST(open("pages", O_RDWR | O_CREAT, 0644)), text = MUST(open("text", O_RDWR | O_APPEND));
    fill(pages, 0, 'a'), fill(pages, 1, 'a');
    sync();
#define CASE(name, ...) if (!strcmp(how, name)) { __VA_ARGS__; return; }
#define MAP ((char *)MUST(mmap(0, 2 * PAGE, PROT_WRITE, MAP_SHARED, pages, 0)))
    CASE("create", put("new", "new"))
    CASE("create-commit", put("new", "new"), commit())
    CASE("create-fdatasync", put("new", "new"), fdatasync(open("new", O_RDONLY)))
    CASE("overwrite", fill(pages, 0, 'b'), fill(pages, 1, 'b'))
    CASE("overwrite-twice", fill(pages, 0, 'b'), fill(pages, 0, 'c'))
    CASE("append-pages", fill(pages, 2, 'b'), fill(pages, 3, 'c'), commit())
    CASE("append-bytes", MUST(write(text, "er", 2)), commit())
    CASE("extend", ftruncate(pages, 4 * PAGE), fill(pages, 2, 'b'), fill(pages, 3, 'c'), commit())
    CASE("truncate", ftruncate(pages, PAGE))
    CASE("collapse", fill(pages, 1, 'b'), fsync(pages), fallocate(pages, FALLOC_FL_COLLAPSE_RANGE, 0, PAGE))
    CASE("punch-end", fill(pages, 2, 'b'), fallocate(pages, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * PAGE, PAGE), fsync(pages))
    CASE("rewrite", put("text", "new"))
    CASE("rewrite-open", MUST(write(open("text", O_WRONLY | O_TRUNC), "new", 3)), commit())
    CASE("replace", put("/tmp/new", "new"), rename("/tmp/new", "text"))
    CASE("rename", put("/tmp/new", "new"), rename("/tmp/new", "new"), commit())
    CASE("unlink-both", unlink("text"), unlink("other"))
    CASE("unlink-fdatasync", unlink("text"), fill(pages, 0, 'b'), fdatasync(pages))
    CASE("unlink-fsync", unlink("text"), fill(pages, 0, 'b'), fsync(pages))
    CASE("unlink-syncfs-elsewhere", unlink("text"), syncfs(open("/dev/shm", O_RDONLY)))
    CASE("attributes", chmod("text", 0600), setxattr("text", "user.mark", "", 0, 0))
    CASE("dsync", fill(pages, 0, 'b'), fill(open("pages", O_WRONLY | O_DSYNC), 1, 'b'))
    CASE("msync", char *map = memset(MAP, 'b', 2 * PAGE); msync(map + PAGE, PAGE, MS_SYNC))
    CASE("mapped-fsync", munmap(memset(MAP, 0, PAGE), 2 * PAGE), fsync(pages))
    CASE("mapped-late", char *map = MAP; fsync(pages), sleep(1), memset(map, 'b', PAGE))
    CASE("range", fill(pages, 0, 'b'), fill(pages, 2, 'b'), sync_file_range(pages, 0, 0, 7))
    CASE("unnamed", int fd = open(".", O_TMPFILE | O_RDWR, 0644); char path[32];
         sprintf(path, "/proc/self/fd/%d", fd), MUST(write(fd, "new", 3)), sync();
         linkat(AT_FDCWD, path, AT_FDCWD, "new", AT_SYMLINK_FOLLOW), commit())
    exit(2);
}

// Of a long file, only the first byte of each page is shown. A zero is shown as a dot.
static void describe(const char *path) {
    char bytes[4 * PAGE];
    long length = read(open(path, O_RDONLY), bytes, sizeof bytes);
    if (length < 0) return;
    printf("%s=", path);
    for (long at = 0; at < length; at += length < PAGE ? 1 : PAGE) putchar(bytes[at] ?: '.');
    if (!(status(path).st_mode & 044)) printf(",private");
    if (getxattr(path, "user.mark", 0, 0) == 0) printf(",marked");
    putchar(' ');
}

int main(int count, char **arguments) {
    if (access("pages", F_OK)) act(arguments[1]), pause();
    describe("new"), describe("other"), describe("pages"), describe("text");
}
