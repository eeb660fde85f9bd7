#pragma once

#include "base/time.hpp"
#include "messaging/engine/engine.hpp"

namespace tocsin::messaging {

// Sends again what the network has lost, while the program is outside MPI. A send completes once a
// socket has taken it, and the program may then compute for hours, or wait for its receiver by
// other means.
//
// It takes new connections from the agent and writes to them. It reads no frame, so it completes no
// request and runs none of the program's code.
class Resender {
 public:
  static constexpr Duration interval = 250ms;

  // Starts a thread that calls `resend_if_unattended` until MPI_Finalize. A protected process
  // leaves that to its checkpoint thread.
  static void start_thread(Engine& engine);

  // Both take the library's lock. This one does nothing if a thread is in an MPI call.
  static void resend_if_unattended(Engine& engine);
  // Returns whether more remains.
  [[nodiscard]] static bool resend(Engine& engine);
};

}  // namespace tocsin::messaging
