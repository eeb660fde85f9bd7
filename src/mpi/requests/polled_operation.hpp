#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "messaging/engine/engine.hpp"

namespace tocsin::mpi {

// An operation that is made of others. It is done when its function returns a status, and that is
// called after every round of progress.
class PolledOperation : public messaging::Request, private messaging::Observer {
 public:
  using Poll = std::function<std::optional<messaging::Status>()>;

  // It may be done on return, and can be started again once it is done.
  void start(messaging::Engine& engine, Poll poll) {
    reopen();
    poll_ = std::move(poll);
    engine.add(*this);
    advance();
  }

  void advance() final {
    if (const std::optional<messaging::Status> status = poll_()) {
      unlink();
      complete(*status);
    }
  }

 private:
  Poll poll_;
};

}  // namespace tocsin::mpi
