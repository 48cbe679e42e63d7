// What one small append costs, over 4,096 files. See steady-state.md.
//
//   cc -O2 append-cost.c -lm && ulimit -n 10000 && ./a.out DIR plain|size|falloc|mmap|uring
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FILES = 4096, APPENDS = 1000000, BYTES = 130, RING = 64, ROOM = 64 << 20 };

static int fds[FILES], picks[APPENDS];
static long ends[FILES];
static char *maps[FILES], entry[BYTES] = {1};

static double cpu_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int main(int argc, char **argv) {
  if (argc != 3 || chdir(argv[1])) return 2;
  char *how = argv[2], name[16];
  int mapped = !strcmp(how, "mmap"), ringed = !strcmp(how, "uring");
  for (int i = 0; i < FILES; i++) {
    sprintf(name, "%d", i);
    unlink(name);
    if ((fds[i] = open(name, O_RDWR | O_CREAT | O_NOATIME, 0644)) < 0) return 1;
    if ((mapped || !strcmp(how, "size")) && ftruncate(fds[i], ROOM)) return 1;
    if (!strcmp(how, "falloc") && fallocate(fds[i], 0, 0, 128 << 10)) return 1;
    if (mapped) {
      maps[i] = mmap(0, ROOM, PROT_READ | PROT_WRITE, MAP_SHARED, fds[i], 0);
      madvise(maps[i], ROOM, MADV_RANDOM);
    }
  }
  // Half are drawn evenly and half as Zipf, about as a batch's parts are.
  for (int i = 0; i < APPENDS; i++) picks[i] = i % 2 ? rand() % FILES : exp(drand48() * log(FILES));

  struct io_uring_params p = {0};
  int ring = ringed ? syscall(SYS_io_uring_setup, RING, &p) : 0, rw = PROT_READ | PROT_WRITE;
  if (ring < 0) return 1;
  char *queue = ringed ? mmap(0, p.sq_off.array + 4 * RING, rw, MAP_SHARED, ring, 0) : 0;
  struct io_uring_sqe *slots = ringed ? mmap(0, 64 * RING, rw, MAP_SHARED, ring, IORING_OFF_SQES) : 0;
#define WORD(offset) ((unsigned *)(queue + (offset)))

  double start = cpu_micros();
  for (int i = 0; i < APPENDS; i++) {
    int file = picks[i], slot = i % RING;
    if (mapped) {
      memcpy(maps[file] + ends[file], entry, BYTES);
    } else if (ringed) {
      slots[slot] = (struct io_uring_sqe){
          .opcode = IORING_OP_WRITE, .fd = fds[file], .addr = (long)entry, .len = BYTES, .off = ends[file]};
      WORD(p.sq_off.array)[slot] = slot;
      if (slot == RING - 1) {
        __atomic_fetch_add(WORD(p.sq_off.tail), RING, __ATOMIC_RELEASE);
        syscall(SYS_io_uring_enter, ring, RING, RING, IORING_ENTER_GETEVENTS, 0, 0);
        *WORD(p.cq_off.head) = *WORD(p.cq_off.tail);
      }
    } else if (pwrite(fds[file], entry, BYTES, ends[file]) != BYTES) {
      return 1;
    }
    ends[file] += BYTES;
  }
  printf("%s: %.2f us an append\n", how, (cpu_micros() - start) / APPENDS);
}
