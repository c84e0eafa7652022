// Making, linking, renaming, removing and listing names.
#include "files.h"

static void list(const char *path) {
    struct dirent **entries;
    int count = scandir(path, &entries, NULL, alphasort);
    for (int i = 0; i < count; i++) printf("%s:%d ", entries[i]->d_name, entries[i]->d_type);
    puts("");
}

static void renames(void) {
    mkdir("a", 0755), mkdir("a/b", 0755), mkdir("empty", 0755), put("x", "x"), put("y", "y");
    TRY(rename("x", "a"));
    TRY(rename("a", "x"));
    TRY(rename("a", "a/b/c"));
    TRY(rename("a/b", "a"));
    TRY(rename("empty", "a"));
    TRY(rename("x/", "z"));
    TRY(rename("x", "z/"));
    MUST(close(creat("plain", 0600)) + mkdir("folder", 0700));
    TRY(renameat2(AT_FDCWD, "folder", AT_FDCWD, "plain/", RENAME_EXCHANGE));
    TRY(renameat2(AT_FDCWD, "plain/", AT_FDCWD, "folder", RENAME_EXCHANGE));
    TRY(renameat2(AT_FDCWD, "plain", AT_FDCWD, "folder/", RENAME_EXCHANGE));
    MUST(remove("plain") + remove("folder"));
    TRY(rename("a/.", "z"));
    TRY(rename("gone", "z"));
    TRY(rename("x", "x"));
    TRY(rename("x", "/dev/x"));
    TRY(renameat2(AT_FDCWD, "x", AT_FDCWD, "y", RENAME_NOREPLACE));
    TRY(renameat2(AT_FDCWD, "x", AT_FDCWD, "gone", RENAME_EXCHANGE));
    TRY(renameat2(AT_FDCWD, "x", AT_FDCWD, "y", RENAME_EXCHANGE | RENAME_NOREPLACE));
    TRY(renameat2(AT_FDCWD, "x", AT_FDCWD, "a/b", RENAME_EXCHANGE));
    show("a/b");
    SHOW(status("x/..").st_ino == status(".").st_ino);
    TRY(rename("a/", "empty/"));
    TRY(rename("y", "empty/b"));
    show("empty/b");
    list(".");
}

static void removal_while_listing(void) {
    char name[32];
    mkdir("many", 0755);
    for (int i = 0; i < 3000; i++) sprintf(name, "many/%d", i), put(name, "");
    DIR *folder = opendir("many");
    for (int i = 0; i < 10; i++) readdir(folder);
    long place = telldir(folder);
    strcpy(name, readdir(folder)->d_name);
    seekdir(folder, place);
    SHOW(strcmp(name, readdir(folder)->d_name));
    rewinddir(folder);
    int removed = 0;
    for (struct dirent *entry; (entry = readdir(folder));) removed += unlinkat(dirfd(folder), entry->d_name, 0) == 0;
    SHOW(removed);
    TRY(rmdir("many"));
    TRY(syscall(SYS_getdents64, dirfd(folder), name, sizeof name));
    TRY(syscall(SYS_getdents64, open(".", O_RDONLY), name, 8));
    TRY(read(open(".", O_RDONLY), name, 8));
}

int main(void) {
    char path[64];
    renames();
    removal_while_listing();
    put("one", "linked");
    TRY(link("one", "two"));
    TRY(link("one", "two"));
    TRY(link("empty", "three"));
    SHOW(status("one").st_nlink);
    TRY(rename("one", "two"));
    int fd = open("one", O_RDONLY);
    TRY(unlink("one/"));
    TRY(unlink("one"));
    TRY(rmdir("two"));
    TRY(unlink("two"));
    SHOW(status_of(fd).st_nlink);
    sprintf(path, "/proc/self/fd/%d", fd);
    TRY(linkat(AT_FDCWD, path, AT_FDCWD, "back", AT_SYMLINK_FOLLOW));
    SHOW(read(open(path, O_RDONLY), path, 20));
    TRY(unlink("empty"));
    TRY(unlink("."));
    TRY(rmdir("empty"));
    TRY(rmdir("x/."));
    TRY(rmdir("x/.."));
    TRY(rmdir("/"));
    TRY(unlinkat(AT_FDCWD, "x", 1));

    TRY(open(".", O_TMPFILE | O_RDONLY, 0600));
    fd = open(".", O_TMPFILE | O_RDWR, 0600);
    SHOW(write(fd, "nameless", 8));
    sprintf(path, "/proc/self/fd/%d", fd);
    TRY(linkat(AT_FDCWD, path, AT_FDCWD, "named", AT_SYMLINK_FOLLOW));
    show("named");

    TRY(mkfifo("fifo", 0600));
    TRY(mknod("socket", S_IFSOCK | 0600, 0));
    TRY(mknod("plain", 0600, 0));
    TRY(mknod("folder", S_IFDIR | 0600, 0));
    TRY(open("socket", O_RDONLY));
    TRY(open("fifo", O_WRONLY | O_NONBLOCK));
    if (fork() == 0) put("fifo", "through a FIFO"), _exit(0);
    show("fifo");
    wait(NULL);
    list(".");
}
