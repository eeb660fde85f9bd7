#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <thread>

#include "base/event_loop.hpp"
#include "board/channel.hpp"
#include "snapshot/files/messages.hpp"
#include "snapshot/tracer/enlistment.hpp"
#include "snapshot/tracer/offset_table.hpp"

namespace tocsin::snapshot::files {

// The agent's handle on its node's tracer: the process that sees each change to a file before it
// happens, records how to undo it, and undoes it. Only the tracer touches the files, so a stalled
// file server never blocks the agent.
class Watcher {
 public:
  using AnswerHandler = std::function<void(const Answer&)>;
  struct Handlers {
    std::function<void(const Refusal&)> on_refusal;
    std::function<void(const Exit&)> on_exit;
    // The tracer has died, and with it every process that it watched.
    std::function<void()> on_tracer_lost;
    // Only if there are other hosts.
    std::function<void(const NewJournal&)> on_new_journal;
    std::function<void(const HomeFailed&)> on_home_failed = [](const HomeFailed&) {};
    std::function<void(const OutOfRoom&)> on_out_of_room = [](const OutOfRoom&) {};
    std::function<void(const Kept&)> on_kept = [](const Kept&) {};
    std::function<void(const Reread&)> on_reread = [](const Reread&) {};
    std::function<void(const Watched&)> on_watched = [](const Watched&) {};
  };

  // Starts the tracer. Throws Error.
  Watcher(EventLoop& loop, const Settings& settings, const OffsetTable& offsets, Handlers handlers);
  Watcher(const Watcher&) = delete;
  // Unless it has been closed, this node leaves the job, as when its agent cannot start.
  ~Watcher();

  // Lets the tracer complete its requests and exit. If a file server holds it for longer than
  // `limit`, it is killed when this process exits. No handler but `on_kept` is called any more.
  void close(Duration limit);

  // What a child needs in order to be watched, with all its descendants. One that is to be
  // restored adds its own filters.
  [[nodiscard]] Enlistment enlistment(bool is_restoring = false) const;
  void request(const Request& request, AnswerHandler on_answer);
  // Whether a signal such as SIGSTOP has stopped this process.
  [[nodiscard]] bool is_stopped(pid_t pid) const { return stopped_.contains(pid); }
  // Those that `on_exit` has yet to get. The end of a process has been reported by the time that
  // the agent can reap any ancestor that waited for it.
  [[nodiscard]] std::vector<Exit> unhandled_exits();

 private:
  struct Filter {
    std::vector<sock_filter> code;
    sock_fprog program{static_cast<unsigned short>(code.size()), code.data()};
  };

  void send(ByteView message, std::span<const int> descriptors = {});
  void flush();
  void read_reports();
  void receive();

  Handlers handlers_;
  std::optional<board::Channel> channel_;
  IoWatcher channel_watch_;
  Descriptor enlisting_pipe_;
  pid_t tracer_ = 0;
  ExtraTraps extra_traps_;
  std::map<ExtraTraps, Filter> filters_;  // For each value that it can have.
  std::deque<AnswerHandler> unanswered_;
  std::deque<AnswerHandler> unanswered_forgets_;
  std::deque<Report> unhandled_;
  Timer handling_timer_;
  std::set<pid_t> stopped_;
  std::thread parent_thread_;
};

}  // namespace tocsin::snapshot::files
