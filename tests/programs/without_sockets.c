// without_sockets FEATURE... -- COMMAND...: runs a command as on a Linux that was built without some families
// and protocols. Each feature is named as in a scenario's `absent`.

#include <errno.h>
#include <netinet/in.h>
#include <seccomp.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define FAMILY(name) {"socket:" #name, 0, name, EAFNOSUPPORT}
#define PROTOCOL(name) {"socket:" #name, 2, name, EPROTONOSUPPORT}

static const struct feature {
    const char *name;
    int argument, value, error;
} features[] = {
    FAMILY(AF_ALG),  FAMILY(AF_BLUETOOTH), FAMILY(AF_CAN),         FAMILY(AF_QIPCRTR),        FAMILY(AF_RDS),
    FAMILY(AF_TIPC), FAMILY(AF_VSOCK),     PROTOCOL(IPPROTO_SCTP), PROTOCOL(IPPROTO_UDPLITE), {0},
};

static int refuse(scmp_filter_ctx filter, const char *name) {
    for (const struct feature *feature = features; feature->name; feature++)
        if (!strcmp(feature->name, name))
            return seccomp_rule_add(filter, SCMP_ACT_ERRNO(feature->error), SCMP_SYS(socket), 1,
                                    SCMP_CMP(feature->argument, SCMP_CMP_EQ, feature->value));
    return -1;
}

int main(int count, char **arguments) {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    int next = 1, failed = 0;
    for (; next < count && strcmp(arguments[next], "--"); next++) failed |= refuse(filter, arguments[next]);
    if (failed || ++next >= count || seccomp_load(filter)) {
        fputs("without_sockets: an unknown feature, no command, or no seccomp\n", stderr);
        return 125;
    }
    execvp(arguments[next], arguments + next);
    perror(arguments[next]);
    return 127;
}
