// What corners.c, calls.c and rare_calls.c share. Each is a table of small programs for a limit of
// 48 MiB.
//   PROGRAM              lists them, each with its promise
//   PROGRAM NAME SEED    runs one
#pragma once
#include "pages.h"

enum { N = 4096, BALLAST = 24576, MOVE = MREMAP_MAYMOVE | MREMAP_FIXED };

static char* cold;
static struct model model[BALLAST];
static volatile int done;

static void make_cold(int flags) {
  static struct model ballast_model[BALLAST];
  static unsigned char resident[N];
  char* ballast = map(BALLAST, PRIVATE);
  cold = (char*)map(N + 2, flags | MAP_NORESERVE) + (flags == PRIVATE ? PAGE : 0);
  fill(cold, model, N + (flags == SHARED ? 2 : 0));
  long out = 0;
  for (int pass = 0; pass < 12 && out < N * 9 / 10; pass++) {
    fill(ballast, ballast_model, BALLAST);
    MUST(!mincore(cold, N * PAGE, resident));
    for (int i = out = 0; i < N; i++) {
      out += !(resident[i] & 1);
    }
  }
  say("cold", "\"pages\":%ld", out);
}

static void beside(void* (*other)(void*), void (*mine)(void)) {
  pthread_t thread;
  MUST(!pthread_create(&thread, NULL, other, NULL));
  mine();
  done = 1;
  pthread_join(thread, NULL);
}

enum { THREADS = 4, SECONDS = 5 };

static const struct model zeros[N];

#define FOR_A_WHILE for (double end = now() + SECONDS; now() < end;)

static void in_threads(void* (*work)(void*)) {
  pthread_t threads[THREADS];
  for (int i = 0; i < THREADS; i++) {
    MUST(!pthread_create(&threads[i], NULL, work, (void*)draw(&random_state)));
  }
  for (int i = 0; i < THREADS; i++) {
    pthread_join(threads[i], NULL);
  }
}

// Works through twice the limit, so that all else goes cold.
static void press(void) {
  static struct model ballast_model[BALLAST];
  char* ballast = map(BALLAST, PRIVATE);
  fill(ballast, ballast_model, BALLAST);
  fill(ballast, ballast_model, BALLAST);
  MUST(!munmap(ballast, BALLAST * PAGE));
}

struct corner {
  const char *promise, *name;
  void (*run)(void);
};

#define CORNER(promise, name) \
  { #promise, #name, name }

static int run_corner(const struct corner* corner, int argc, char** argv) {
  record_faults();
  for (; corner->name; corner++) {
    if (argc < 3) {
      printf("%s %s\n", corner->name, corner->promise);
    } else if (!strcmp(argv[1], corner->name)) {
      doing = corner->name;
      random_state = atol(argv[2]);
      corner->run();
    }
  }
  return 0;
}
