// System V shared memory, semaphores and messages, and POSIX message queues.
#include "task.h"
#include <mqueue.h>
#include <poll.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

static void memory(void) {
    struct shmid_ds status;
    SHOW(shmget(IPC_PRIVATE, 0, 0600));
    int id = shmget(IPC_PRIVATE, 5000, 0600), *at = shmat(id, 0, 0);
    IN_CHILD(int *again = shmat(id, 0, 0); again[1200] = 7; shmctl(id, IPC_STAT, &status);
             SHOW(status.shm_nattch));
    SHOW(at[1200]), SHOW(shmctl(id, IPC_RMID, 0)), SHOW(shmctl(id, IPC_STAT, &status));
    SHOW(status.shm_nattch), SHOW(status.shm_segsz), SHOW(status.shm_perm.mode), SHOW(status.shm_cpid == getpid());
    SHOW(shmdt(at + 1024)), SHOW(shmdt(at)), SHOW(shmctl(id, IPC_STAT, &status));
}

static void semaphores(void) {
    unsigned short values[2] = {1, 0};
    struct sembuf both[] = {{0, -1, IPC_NOWAIT}, {1, -1, IPC_NOWAIT}}, take = {1, -1};
    int id = semget(IPC_PRIVATE, 2, 0600);
    SHOW(semctl(id, 0, SETALL, values)), SHOW(semop(id, both, 2)), SHOW(semctl(id, 0, GETVAL));
    SHOW(semtimedop(id, &take, 1, &(struct timespec){0, 1000})), SHOW(semop(id, &(struct sembuf){2, 1}, 1));
    SHOW(semop(id, &(struct sembuf){0, 32767}, 1));
    IN_CHILD(semop(id, &(struct sembuf){0, 4, SEM_UNDO}, 1), SHOW(semctl(id, 0, GETVAL)));
    SHOW(semctl(id, 0, GETVAL));
    if (fork() == 0) semop(id, &take, 1), semop(id, &take, 1), _exit(errno == EIDRM || errno == EINVAL);
    while (semctl(id, 1, GETNCNT) == 0) usleep(100);
    SHOW(semctl(id, 1, SETVAL, 1));
    while (semctl(id, 1, GETVAL)) usleep(100);
    int status;
    SHOW(semctl(id, 0, IPC_RMID)), wait(&status), SHOW(status);
}

static void messages(void) {
    struct { long type; char text[8]; } message;
    struct msqid_ds status;
    int id = msgget(IPC_PRIVATE, 0600);
    for (message.type = 3; message.type >= 0; message.type--) SHOW(msgsnd(id, &message, message.type + 1, 0));
    msgctl(id, IPC_STAT, &status), SHOW(status.msg_qnum), SHOW(status.__msg_cbytes);
    SHOW(msgrcv(id, &message, 1, 0, 0)), SHOW(msgrcv(id, &message, 8, -2, 0)), SHOW(msgrcv(id, &message, 8, 3, MSG_EXCEPT));
    SHOW(msgrcv(id, &message, 1, 0, MSG_NOERROR)), SHOW(message.type), SHOW(msgrcv(id, &message, 8, 0, IPC_NOWAIT));
    if (fork() == 0) usleep(1000), _exit(msgsnd(id, &message, 5, 0));
    SHOW(msgrcv(id, &message, 8, 0, 0)), wait(0), SHOW(msgctl(id, IPC_RMID, 0));
}

static void posix_queue(void) {
    char name[32], text[16];
    unsigned priority;
    struct mq_attr attributes = {.mq_maxmsg = 2, .mq_msgsize = 16};
    sprintf(name, "/guest%d", getpid());
    SHOW(mq_open(name, O_RDWR));
    mqd_t queue = mq_open(name, O_RDWR | O_CREAT, 0600, &attributes);
    SHOW(mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, 0)), SHOW(mq_unlink(name));
    sigset_t set = only(SIGUSR1);
    siginfo_t info;
    mask(SIG_BLOCK, SIGUSR1);
    SHOW(mq_notify(queue, &(struct sigevent){.sigev_signo = SIGUSR1}));
    SHOW(mq_send(queue, "low", 3, 1)), SHOW(sigwaitinfo(&set, &info)), SHOW(info.si_code);
    SHOW(mq_send(queue, "high", 4, 9)), SHOW(mq_timedsend(queue, "", 0, 0, &(struct timespec){0}));
    SHOW(poll(&(struct pollfd){queue, POLLOUT}, 1, 0)), SHOW(mq_receive(queue, text, 15, 0));
    SHOW(mq_receive(queue, text, 16, &priority)), SHOW(priority), SHOW(mq_receive(queue, text, 16, 0));
    SHOW(mq_setattr(queue, &(struct mq_attr){O_NONBLOCK}, &attributes)), SHOW(attributes.mq_maxmsg);
    SHOW(mq_receive(queue, text, 16, 0));
}

int main(void) { memory(), semaphores(), messages(), posix_queue(); }
