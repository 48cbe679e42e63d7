// Preloaded into RocksDB, PostgreSQL and Valkey: adds 1 ms to every sync, as `shardroot --fsync-delay 1ms` does.

#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long call, int file) {
    int result = syscall(call, file);
    int error = errno;
    struct timespec left = {.tv_nsec = 1000000};
    while (nanosleep(&left, &left) != 0) {}
    errno = error;
    return result;
}

int fsync(int file) { return slowly(SYS_fsync, file); }

int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
