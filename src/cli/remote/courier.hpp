#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/remote/framing.hpp"
#include "cli/remote/routes.hpp"
#include "cli/remote/streams.hpp"

namespace tocsin::cli {

// A running ssh or srun, or the deputy itself if its host is this machine.
class Courier {
 public:
  // Starts it. Throws Error.
  Courier(EventLoop& loop, Route route, const FrameReader::Handlers& handlers);
  // Kills it, if it is still there.
  ~Courier();

  [[nodiscard]] const Route& route() const { return route_; }
  [[nodiscard]] pid_t pid() const { return pid_; }  // Zero once it has been reaped.
  [[nodiscard]] Outlet& orders() { return *orders_; }
  [[nodiscard]] Inlet& reports() { return *reports_; }

  void kill() const;
  // Passes on all that it still had to say.
  void on_reaped();

 private:
  Route route_;
  pid_t pid_ = 0;
  FrameReader report_reader_;
  FrameReader error_reader_;
  std::optional<Outlet> orders_;
  std::optional<Inlet> reports_;
  std::optional<Inlet> errors_;
};

}  // namespace tocsin::cli
