#pragma once

#include <sys/socket.h>

#include <climits>

#include "snapshot/image/system_call.hpp"

namespace tocsin::image {

// `size` is as getsockopt gives it. The kernel doubles what it is asked for, up to its limit.
inline void set_send_buffer(int socket, int size) {
  const int half = size / 2;
  system_call(SYS_setsockopt, socket, SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
}

// Makes room in a socket for as long as it lasts. By default the limit is twice the usual size.
class LargestSendBuffer {
 public:
  explicit LargestSendBuffer(int socket) : socket_(socket) {
    socklen_t length = sizeof size_;
    system_call(SYS_getsockopt, socket, SOL_SOCKET, SO_SNDBUF, &size_, &length);
    set_send_buffer(socket, INT_MAX);
  }
  LargestSendBuffer(const LargestSendBuffer&) = delete;
  ~LargestSendBuffer() { set_send_buffer(socket_, size_); }

 private:
  int socket_;
  int size_ = 0;
};

}  // namespace tocsin::image
