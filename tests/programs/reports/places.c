// Logs its argument and exits. It has a `Location` as Rust's, but the words of Rust's library only with -DRUST.
#include <stdio.h>

struct {
    const char *path;
    unsigned long length;
    unsigned line, column;
} place = {"src/raft.rs", 11, 12, 5};

#ifdef RUST
const char *words = "panicked at";
#endif

int main(int count, char **arguments) {
    fprintf(fopen("log", "w"), "%s\n", arguments[count - 1]);
    return 101;
}
