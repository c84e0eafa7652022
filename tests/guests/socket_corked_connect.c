// Where a datagram that is held back goes, when its socket is connected elsewhere before it is sent.
#include "sockets.h"

#include "corked.h"

int main(void) {
    NEEDS(goes_to_peer(AF_INET, "127.0.0.1", MSG_MORE));
    SHOW(goes_to_peer(AF_INET, "127.0.0.1", 0));
    SHOW(goes_to_peer(AF_INET6, "::ffff:127.0.0.1", MSG_MORE));
    SHOW(goes_to_peer(AF_INET6, "::1", MSG_MORE));
}
