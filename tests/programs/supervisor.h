// For a fuzzer whose rounds are its children, and may listen, send signals and leave processes behind as they like.
#pragma once

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "guest.h"

// The port of the scenario's `ready`, as in `tests/src/fuzzers.rs`.
enum { READY_PORT = 23456 };

// The caller collects all that its rounds leave behind. And it alone has held the port, so no round passes for a server.
static void become_supervisor(void) {
    MUST(prctl(PR_SET_CHILD_SUBREAPER, 1));
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(READY_PORT)};
    int listener = MUST(socket(AF_INET, SOCK_STREAM, 0));
    MUST(bind(listener, (struct sockaddr *)&address, sizeof address));
    MUST(listen(listener, 1));
    MUST(close(listener));
}
