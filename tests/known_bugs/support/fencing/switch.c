/* A switch between tap devices t0, t1, ... Usage: switch TABLE COUNT. TABLE holds 16 ints for each
 * ordered pair of 128 ports. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum {
  LOSS,
  DELAY,
  JITTER,
  DUP,
  CORRUPT,
  TCP_LOSS,
  UDP_LOSS,
  LARGE,
  DEAD_ROUTES,
  KBYTES,
  QUEUE_MS
}; /* Chances are in 10,000, and times in microseconds. */
struct frame {
  long due, order;
  int to, size;
  unsigned char bytes[];
}** heap;
static int count, held, taps[128];
static long order, busy[128];
static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static int chance(int c) { return c && random() % 10000 < c; }
static int sooner(int a, int b) {
  return heap[a]->due != heap[b]->due ? heap[a]->due < heap[b]->due
                                      : heap[a]->order < heap[b]->order;
}
static void swap(int a, int b) {
  struct frame* f = heap[a];
  heap[a] = heap[b], heap[b] = f;
}
static void hold(long due, int to, unsigned char* bytes, int size) {
  if (held == 200000) return;
  struct frame* f = heap[held] = malloc(sizeof *f + size);
  *f = (struct frame){due, order++, to, size}, memcpy(f->bytes, bytes, size);
  for (int at = held++; at && sooner(at, (at - 1) / 2); at = (at - 1) / 2) swap(at, (at - 1) / 2);
}
static void release(void) {
  write(taps[heap[0]->to], heap[0]->bytes, heap[0]->size), free(heap[0]), heap[0] = heap[--held];
  for (int at = 0, next; (next = 2 * at + 1) < held; at = next) {
    next += next + 1 < held && sooner(next + 1, next);
    if (!sooner(next, at)) break;
    swap(at, next);
  }
}
int main(int argc, char** argv) {
  volatile int(*table)[128][16] =
      mmap(0, 128 * 128 * 64, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  struct pollfd waits[129];
  unsigned char b[65536];
  count = atoi(argv[2]), heap = malloc(200000 * sizeof *heap);
  for (int i = 0; i < count; i++) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    sprintf(request.ifr_name, "t%d", i);
    if (ioctl(taps[i] = open("/dev/net/tun", O_RDWR | O_NONBLOCK), TUNSETIFF, &request)) return 1;
    waits[i] = (struct pollfd){taps[i], POLLIN};
  }
  waits[count] = (struct pollfd){0, POLLIN}, puts(""), fflush(stdout);
  while (!waits[count].revents) {
    long left = held ? heap[0]->due - now() : 500000;
    ppoll(waits, count + 1,
          &(struct timespec){0, left < 0 ? 0 : (left > 500000 ? 500000 : left) * 1000}, 0);
    for (int from = 0; from < count; from++)
      for (int n, turn = 0;
           waits[from].revents && turn < 32 && (n = read(taps[from], b, sizeof b)) > 0; turn++) {
        int to = b[5], is_tcp = b[23] == 6;
        if (b[0] != 2 || to >= count || n < 42) continue;
        volatile int* c = table[from][to];
        unsigned route =
            (*(unsigned*)(b + 34) * 2654435761u + from * 40503 + to * 9176) * 2246822519u >> 12;
        if (chance(c[LOSS]) || chance(c[is_tcp ? TCP_LOSS : UDP_LOSS]) ||
            (c[LARGE] && n > c[LARGE]) || route % 10000 < c[DEAD_ROUTES])
          continue;
        if (n > 90 && chance(c[CORRUPT])) { /* Two words change places, which the checksums of TCP
                                               and UDP miss. */
          int at = 80 + random() % ((n - 84) / 2) * 2;
          unsigned short *w = (unsigned short*)(b + at), first = w[0];
          w[0] = w[1], w[1] = first;
        }
        long at = now();
        if (c[KBYTES]) {
          if (busy[to] - at > c[QUEUE_MS] * 1000L) continue;
          at = busy[to] = (busy[to] > at ? busy[to] : at) + n * 1000L / c[KBYTES];
        }
        for (int copies = 1 + chance(c[DUP]); copies--;)
          if (c[DELAY] || c[JITTER] || c[KBYTES])
            hold(at + c[DELAY] + random() % (c[JITTER] + 1), to, b, n);
          else
            write(taps[to], b, n);
      }
    for (long t = now(); held && heap[0]->due <= t;) release();
  }
}
