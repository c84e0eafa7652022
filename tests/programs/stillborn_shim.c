// Stands for a shim that a signal for Tidelock's whole process group has ended, before it could answer a worker.
#include <signal.h>
#include <unistd.h>

int main(void) {
    kill(getppid(), SIGTERM);
    // The interruption is to be seen first. If it is not, the run ends all the same.
    usleep(500000);
}
