// For guests that try the same calls on many entries of /proc.
#include "files.h"

static char text[1 << 16], path[64];

#define EACH(name, list) for (char *name = strtok(strdup(list), " "); name; name = strtok(0, " "))
static const char *outcome(long result) { return result < 0 ? strerrorname_np(errno) : result ? "some" : "none"; }
static char *entry(pid_t pid, const char *name) { return sprintf(path, "/proc/%d/%s", pid, name), path; }
