#pragma once

namespace tocsin::transport {

// Some providers open descriptors that outlast execve. A rank's background command would inherit
// them, and could then not be saved. This has the library that contains `function` open each of its
// sockets, epoll sets and eventfds with close-on-exec.
void make_descriptors_close_on_exec(const void* function);

}  // namespace tocsin::transport
