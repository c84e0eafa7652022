// Prints each name's addresses in the order that libc prefers, and the name that each maps back to.
#include <netdb.h>
#include <stdio.h>

int main(int count, char **names) {
    for (int i = 1; i < count; i++) {
        struct addrinfo *found, hints = {.ai_socktype = SOCK_STREAM};
        int error = getaddrinfo(names[i], NULL, &hints, &found);
        if (error) printf("%s\n", error == EAI_NONAME ? "unknown" : error == EAI_AGAIN ? "failed" : "?");
        for (; !error && found; found = found->ai_next) {
            char address[64] = "?", name[64] = "?";
            getnameinfo(found->ai_addr, found->ai_addrlen, address, sizeof address, NULL, 0, NI_NUMERICHOST);
            getnameinfo(found->ai_addr, found->ai_addrlen, name, sizeof name, NULL, 0, NI_NAMEREQD);
            printf("%s %s\n", address, name);
        }
    }
}
