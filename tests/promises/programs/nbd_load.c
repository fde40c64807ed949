// An NBD client that records every request and reply, and judges nothing.
//   nbd_load SOCKET RECORD VOLUME SIZE RUN fill|mix|sweep        (mix goes on until SIGTERM)
// Every 16 bytes that it writes name their volume, their write and their offset. A request is
// recorded before it is sent and a reply after it has come, so the record's order is a true one:
//   > ID TIME KIND OFFSET LENGTH
//   < ID TIME ERRNO [CELLS:WRITE]...       for a read; WRITE is 0 for zeros, -1 for foreign bytes
#include <endian.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "common.h"

enum { READ = 0, WRITE = 1, TRIM = 4, ZERO = 6, CELL = 16, MOST = 1 << 20, THREADS = 3 };

struct client {
  int fd;
  uint64_t random;
  uint64_t data[MOST / 8];
  char line[MOST / CELL * 24];
};

static const char* socket_path;
static uint64_t volume, size, last_id;
static int record;
static volatile sig_atomic_t stopping;

static void transfer(int fd, void* data, size_t length, int sending) {
  for (char* at = data; length;) {
    ssize_t n = sending ? send(fd, at, length, MSG_NOSIGNAL) : recv(fd, at, length, 0);
    if (n <= 0) {
      dprintf(record, "! 0 %.6f\n", now());
      pthread_exit(NULL);  // The other threads may still have replies to record.
    }
    at += n;
    length -= n;
  }
}

static struct client* dial(uint64_t seed) {
  struct client* c = malloc(sizeof *c);
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  strncpy(address.sun_path, socket_path, sizeof address.sun_path - 1);
  c->fd = socket(AF_UNIX, SOCK_STREAM, 0);
  c->random = seed;
  connect(c->fd, (struct sockaddr*)&address, sizeof address);
  char reply[18], hello[] = "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0\0";
  transfer(c->fd, reply, 18, 0);
  transfer(c->fd, hello, 20, 1);
  transfer(c->fd, reply, 10, 0);
  return c;
}

static uint64_t mark(uint64_t id, uint64_t cell) {
  return mix(mix(id) ^ (volume << 40) ^ cell);
}

static int64_t writer_of(const uint64_t* words, uint64_t cell) {
  return !words[0] && !words[1] ? 0 : words[1] == mark(words[0], cell) ? (int64_t)words[0] : -1;
}

static void request(struct client* c, int kind, uint64_t offset, uint64_t length) {
  uint64_t id = __atomic_add_fetch(&last_id, 1, __ATOMIC_RELAXED);
  length = MIN(length, size - offset);
  uint64_t first = offset / CELL, cells = length / CELL;
  struct __attribute__((packed)) {
    uint32_t magic, kind;
    uint64_t id, offset;
    uint32_t length;
  } head = {htobe32(0x25609513), htobe32(kind), id, htobe64(offset), htobe32(length)};
  for (uint64_t i = 0; kind == WRITE && i < cells; i++) {
    c->data[2 * i] = id;
    c->data[2 * i + 1] = mark(id, first + i);
  }
  dprintf(record, "> %lu %.6f %c %lu %lu\n", id, now(), "RW..T.T"[kind], offset, length);
  transfer(c->fd, &head, sizeof head, 1);
  if (kind == WRITE) {
    transfer(c->fd, c->data, length, 1);
  }
  transfer(c->fd, &head, 16, 0);
  int error = head.id == id ? (int)be32toh(head.kind) : -1;
  char* end = c->line + sprintf(c->line, "< %lu %.6f %d", id, now(), error);
  if (kind == READ && !error) {
    transfer(c->fd, c->data, length, 0);
    for (uint64_t i = 0, j; i < cells; i = j) {
      int64_t writer = writer_of(&c->data[2 * i], first + i);
      for (j = i + 1; j < cells && writer_of(&c->data[2 * j], first + j) == writer;) {
        j++;
      }
      end += sprintf(end, " %lu:%ld", j - i, writer);
    }
  }
  *end++ = '\n';
  write(record, c->line, end - c->line);
}

// Half of the requests fight over eight pages, and most of the volume is seldom written.
static void* mix_requests(void* seed) {
  struct client* c = dial((uint64_t)seed);
  uint64_t* r = &c->random;
  while (!stopping) {
    uint64_t where = below(r, 10), what = below(r, 100), shape = below(r, 20);
    uint64_t span = where < 5 ? 8 * PAGE : where < 8 || (what >= 50 && what < 95) ? size / 8 : size;
    uint64_t offset = below(r, span / CELL) * CELL;
    uint64_t length = (1 + below(r, (shape < 14   ? 2 * PAGE
                                     : shape < 19 ? 65536
                                                  : MOST) /
                                        CELL)) *
                      CELL;
    if (below(r, 2)) {
      offset = offset / PAGE * PAGE;
      length = (length + PAGE - 1) / PAGE * PAGE;
    }
    request(c,
            what < 50                 ? READ
            : what < 90 || what >= 95 ? WRITE
            : what % 2                ? TRIM
                                      : ZERO,
            offset, length);
    usleep(below(r, 6000));
  }
  return NULL;
}

static void stop(int signal) {
  stopping = signal;
}

int main(int argc, char** argv) {
  if (argc != 7) {
    return 2;
  }
  socket_path = argv[1];
  record = open(argv[2], O_WRONLY | O_APPEND | O_CREAT, 0600);
  volume = atol(argv[3]);
  size = atol(argv[4]);
  uint64_t run = atol(argv[5]);
  last_id = run << 24;
  if (!strcmp(argv[6], "mix")) {
    pthread_t threads[THREADS];
    signal(SIGTERM, stop);
    for (int i = 0; i < THREADS; i++) {
      pthread_create(&threads[i], NULL, mix_requests, (void*)mix(run * THREADS + i));
    }
    for (int i = 0; i < THREADS; i++) {
      pthread_join(threads[i], NULL);
    }
    return 0;
  }
  struct client* c = dial(run);
  for (uint64_t offset = 0; offset < size; offset += MOST / 4) {
    request(c, strcmp(argv[6], "fill") ? READ : WRITE, offset, MOST / 4);
  }
  return 0;
}
