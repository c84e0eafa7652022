// What a new program finds, and which files execve refuses while it can still return.
#include "guest.h"
#include <dlfcn.h>
#include <elf.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <time.h>

extern const Elf64_Ehdr __ehdr_start;
static char self[4096], image[1 << 20];

static void run(const char *name, const void *bytes, size_t length) {
    int fd = MUST(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0700));
    MUST(write(fd, bytes, length));
    close(fd);
    printf("%s\n", name);
    IN_CHILD(SHOW(execl(name, "zero", "last", NULL)));
}

static void script(const char *name, const char *text) { run(name, text, strlen(text)); }

static void scripts(void) {
    MUST(symlink(self, "self"));
    script("plain", "#!./self\n");
    script("argument", "#! \t./self  one  two \t\nignored");
    script("unended", "#!./self one");
    script("nested", "#!argument three\n");
    script("empty", "#!\n");
    script("missing", "#!./nowhere\n");
    script("loop", "#!loop\n");
    script("text", "echo\n");
    script("nothing", "");
    char line[400] = "#!";
    memset(line + 2, 'x', 390);
    script("long", line);
}

static void damaged_programs(void) {
    long bytes = MUST(read(MUST(open(self, O_RDONLY)), image, sizeof image));
    Elf64_Ehdr *header = (Elf64_Ehdr *)image, intact = *header;
    run("copy", image, bytes);
    run("cut", image, 40);
    header->e_type = ET_REL, run("object", image, bytes), *header = intact;
    header->e_phnum = 0, run("headless", image, bytes), *header = intact;
    header->e_phentsize = 55, run("odd", image, bytes), *header = intact;
    header->e_phoff = -8, run("far", image, bytes), *header = intact;
    char *linker = memmem(image, bytes, "/lib64/ld-", 10);
    strcpy(linker, "./nowhere"), run("unlinked", image, bytes);
    strcpy(linker, "./long"), run("mislinked", image, bytes);
    script("short", "short"), strcpy(linker, "./short"), run("linked to a stub", image, bytes);
    run("ends in its linker's name", image, linker - image + 3);
}

// Linux looks at segments only when the old program is gone, and at what they hold only when that is touched.
static void damaged_segments(void) {
    struct { Elf64_Ehdr header; Elf64_Phdr segments[2]; char code[16]; } file = {
        {ELFMAG "\2\1\1", ET_EXEC, EM_X86_64, 1, (1 << 22) + sizeof file - 16, sizeof file.header, .e_phentsize = sizeof(Elf64_Phdr), 2},
        {{PT_LOAD, PF_R | PF_X, 0, 1 << 22, 0, sizeof file, sizeof file}, {PT_LOAD, PF_R | PF_W, 8192, 1 << 23, 0, 9, 9}},
        "\x6a\x07\x5f\x6a\x3c\x58\x0f\x05", // exit(7)
    };
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    run("lacks what it doesn't touch", &file, sizeof file);
    file.segments[1].p_memsz = 10, run("lacks what must be cleared", &file, sizeof file);
    file.segments[1].p_memsz = 8, run("more file than memory", &file, sizeof file);
    file.segments[0].p_memsz = 1, file.segments[1] = (Elf64_Phdr){PT_INTERP, .p_offset = 1, .p_filesz = 7};
    run("and no linker", &file, sizeof file);
}

static void auxiliary_vector(char **arguments) {
    SHOW(getauxval(AT_PAGESZ));
    SHOW(getauxval(AT_CLKTCK));
    SHOW(getauxval(AT_SECURE));
    SHOW(getauxval(AT_UID) == getuid() && getauxval(AT_EGID) == getegid());
    SHOW(getauxval(AT_PHDR) == (uintptr_t)&__ehdr_start + __ehdr_start.e_phoff);
    SHOW(getauxval(AT_PHNUM) == __ehdr_start.e_phnum);
    SHOW(memcmp((void *)getauxval(AT_BASE), ELFMAG, SELFMAG));
    SHOW(memcmp((void *)getauxval(AT_RANDOM), (char[16]){0}, 16) != 0);
    SHOW(strcmp((char *)getauxval(AT_PLATFORM), "x86_64"));
    SHOW((uintptr_t)arguments % 16);
}

static void vdso(void) {
    void *library = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
    int (*read_clock)(clockid_t, struct timespec *) = dlvsym(library, "__vdso_clock_gettime", "LINUX_2.6");
    struct timespec now;
    SHOW(read_clock(CLOCK_REALTIME, &now));
    SHOW(read_clock(1000, &now));
    SHOW(dlvsym(library, "__vdso_time", "LINUX_2.6") != NULL);
    SHOW(dlvsym(library, "__vdso_time", "LINUX_2.5") != NULL);
}

int main(int count, char **arguments) {
    if (count > 1) {
        for (int i = 0; i < count; i++) printf("[%s]", arguments[i]);
        printf(" as %s\n", (char *)getauxval(AT_EXECFN));
        return 0;
    }
    MUST(readlink("/proc/self/exe", self, sizeof self - 1));
    auxiliary_vector(arguments);
    vdso();
    scripts();
    damaged_programs();
    damaged_segments();
    memset(image, 'x', 200000), image[200000] = 0;
    SHOW(execl(self, "zero", image, NULL));
    return 0;
}
