/* delay MILLISECONDS PORT...: a switch that holds each frame for that long. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { offload_header = 10 };
struct frame {
  struct frame* next;
  double due;
  int from, size;
  unsigned char bytes[];
};

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int argc, char** argv) {
  static unsigned char buffer[70000], owner[64][6];
  struct pollfd ports[64];
  struct frame *first = NULL, *last = NULL;
  const int count = argc - 2, on = 1, room = 8 << 20;
  for (int i = 0; i < count; ++i) {
    const struct sockaddr_ll port = {AF_PACKET, htons(ETH_P_ALL), if_nametoindex(argv[i + 2])};
    ports[i] = (struct pollfd){socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), POLLIN};
    setsockopt(ports[i].fd, SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on);
    setsockopt(ports[i].fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
    if (bind(ports[i].fd, (const struct sockaddr*)&port, sizeof port) != 0) return 1;
  }
  for (;;) {
    poll(ports, count, !first ? -1 : first->due > now() ? first->due - now() + 1 : 0);
    for (int i = 0, size; i < count; ++i) {
      while (ports[i].revents && (size = recv(ports[i].fd, buffer, sizeof buffer, 0)) > 0) {
        struct frame* frame = malloc(sizeof *frame + size);
        *frame = (struct frame){NULL, now() + atof(argv[1]), i, size};
        memcpy(frame->bytes, buffer, size), memcpy(owner[i], buffer + offload_header + 6, 6);
        last = *(first ? &last->next : &first) = frame;
      }
    }
    while (first && first->due <= now()) {
      struct frame* frame = first;
      const unsigned char* to = frame->bytes + offload_header;
      for (int i = 0; i < count; ++i) {
        if (i != frame->from && (to[0] & 1 || !memcmp(to, owner[i], 6)))
          send(ports[i].fd, frame->bytes, frame->size, 0);
      }
      first = frame->next, free(frame);
    }
  }
}
