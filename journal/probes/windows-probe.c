// CPU time for two ways to read cold blocks, and for sending a table in place of merging it.
//   cc -O2 windows-probe.c -o probe && ./probe SCRATCH_FILE
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 512 << 20, STEP = 256 << 10, BLOCK = 16 << 10, READS = 4096, BATCH = 32 };
static char buffer[BATCH * (BLOCK + 4096)] __attribute__((aligned(4096)));

static double cpu_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

// Blocks are not aligned, so each takes one page more. No two meet.
static off_t place(int read) { return (off_t)(read * 2654435761u % READS) * (FILE_BYTES / READS); }

static void buffered(int file, int batch) {
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    double start = cpu_us();
    for (int read = 0; read < READS; read += batch) {
        for (int at = 0; at < batch; at++)
            posix_fadvise(file, place(read + at) + 100, BLOCK, POSIX_FADV_WILLNEED);
        for (int at = 0; at < batch; at++)
            assert(pread(file, buffer, BLOCK, place(read + at) + 100) == BLOCK);
    }
    printf("buffered, %d at a time: %.1f us a block\n", batch, (cpu_us() - start) / READS);
}

static void direct(int file, int batch) {
    aio_context_t context = 0;
    struct iocb requests[BATCH], *list[BATCH];
    struct io_event events[BATCH];
    assert(syscall(SYS_io_setup, BATCH, &context) == 0);
    double start = cpu_us();
    for (int read = 0; read < READS; read += batch) {
        for (int at = 0; at < batch; at++) {
            requests[at] = (struct iocb){.aio_fildes = file, .aio_offset = place(read + at),
                .aio_buf = (size_t)buffer + at * (BLOCK + 4096), .aio_nbytes = BLOCK + 4096};
            list[at] = &requests[at];
        }
        assert(syscall(SYS_io_submit, context, batch, list) == batch);
        assert(syscall(SYS_io_getevents, context, batch, batch, events, NULL) == batch);
        for (int at = 0; at < batch; at++) assert(events[at].res == BLOCK + 4096);
    }
    printf("direct, %d at a time: %.1f us a block\n", batch, (cpu_us() - start) / READS);
}

int main(int, char **args) {
    int file = open(args[1], O_RDWR | O_CREAT | O_EXCL, 0600);
    int uncached = open(args[1], O_RDONLY | O_DIRECT);
    assert(file >= 0 && uncached >= 0 && unlink(args[1]) == 0 && pwrite(file, buffer, STEP, 0) == STEP);

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    assert(!bind(listener, (void *)&address, length) && !listen(listener, 1));
    assert(!getsockname(listener, (void *)&address, &length));
    if (fork() == 0) {
        int peer = socket(AF_INET, SOCK_STREAM, 0);
        assert(!connect(peer, (void *)&address, length));
        double start = cpu_us();
        for (long sent = 0; sent < FILE_BYTES; sent += STEP)
            assert(sendfile(peer, file, &(off_t){0}, STEP) == STEP);
        return !printf("send: %.2f ns a byte\n", (cpu_us() - start) * 1e3 / FILE_BYTES);
    }
    int peer = accept(listener, NULL, NULL);
    double start = cpu_us();
    for (long offset = 0; offset < FILE_BYTES; offset += STEP)
        assert(recv(peer, buffer, STEP, MSG_WAITALL) == STEP && pwrite(file, buffer, STEP, offset) == STEP);
    assert(!fdatasync(file) && wait(NULL) > 0);
    printf("receive and write: %.2f ns a byte\n", (cpu_us() - start) * 1e3 / FILE_BYTES);

    for (int batch = 1; batch <= BATCH; batch *= batch == 1 ? 4 : 8) buffered(file, batch);
    for (int batch = 1; batch <= BATCH; batch *= batch == 1 ? 4 : 8) direct(uncached, batch);
}
