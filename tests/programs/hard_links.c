// `one`, `two` and `deep/three` in its working directory are names of one file that holds "old". Its argument says
// what it first does to them.
#include "files.h"
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>

static void write_beside_readers(void) {
    char text[4] = "";
    int reader = MUST(open("two", O_RDONLY));
    char *map = (char *)MUST(mmap(0, 3, PROT_READ, MAP_SHARED, MUST(open("deep/three", O_RDONLY)), 0));
    MUST(write(MUST(open("one", O_WRONLY)), "new", 3));
    MUST(read(reader, text, 3)), printf("%s %.3s\n", text, map);
}

static void watch(void) {
    char events[256];
    int watcher = MUST(inotify_init1(IN_NONBLOCK));
    MUST(inotify_add_watch(watcher, "two", IN_MODIFY)), put("one", "new");
    SHOW(read(watcher, events, sizeof events) > 0);
}

// A careful copy opens both files, and compares them before it empties the target.
static void compare(void) {
    struct stat source = status_of(MUST(open("one", O_RDONLY)));
    SHOW(status_of(MUST(open("two", O_WRONLY))).st_ino == source.st_ino);
    SHOW(status("one").st_ino == source.st_ino);
}

int main(int count, char **arguments) {
#define IF(name, ...) if (!strcmp(arguments[1], name)) __VA_ARGS__
    IF("write", put("one", "new"));
    IF("truncate", MUST(truncate("deep/three", 1)));
    IF("readers", write_beside_readers());
    IF("compare", compare());
    IF("reread", show("one"), show("two"), put("one", "new"));
    IF("watch", watch());
    IF("chmod", MUST(chmod("one", 0700)), SHOW(status("two").st_mode & 0777));
    IF("unlink", MUST(unlink("one")), put("two", "new"));
    IF("replace", put("other", "other"), MUST(rename("other", "one")), put("two", "new"));
    IF("rename", MUST(rename("one", "two")));
    IF("move", MUST(rename("deep", "moved")), put("one", "new"), MUST(rename("moved", "deep")));
    IF("move_own", MUST(rename("deep", "moved")), put("moved/three", "new"), MUST(rename("moved", "deep")));
    IF("lock", MUST(flock(MUST(open("one", O_RDONLY)), LOCK_EX)), SHOW(flock(MUST(open("two", O_RDONLY)), LOCK_EX | LOCK_NB)));
    show("one"), show("two"), show("deep/three"), show("twin");
    SHOW(status("two").st_nlink), SHOW(status("two").st_ino == status("deep/three").st_ino);
}
