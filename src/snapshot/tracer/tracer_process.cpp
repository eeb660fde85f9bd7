#include "snapshot/tracer/tracer_process.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "base/event_loop.hpp"
#include "board/channel.hpp"
#include "board/priority.hpp"
#include "snapshot/files/recording/held_time.hpp"
#include "snapshot/tracer/node_files.hpp"

namespace tocsin::snapshot::files {
namespace {

Descriptor child_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGCHLD);
  return Descriptor(
      checked(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "watch for signals"));
}

// Requests that are served one after another.
struct Lane {
  std::deque<Request> requests;
  std::jthread worker;

  [[nodiscard]] bool is_idle() const { return requests.empty() && !worker.joinable(); }
};

bool needs_whole_journal(const Request& request) {
  return std::holds_alternative<Quiesce>(request) || std::holds_alternative<Undo>(request) ||
         std::holds_alternative<Leave>(request) || std::holds_alternative<Finish>(request) ||
         std::holds_alternative<ListKept>(request) || std::holds_alternative<Foresee>(request) ||
         std::holds_alternative<ShareUndo>(request) ||
         std::holds_alternative<CheckFallback>(request);
}

// The job cannot go on if one of these fails.
bool is_essential(const Request& request) {
  return std::holds_alternative<Cut>(request) || std::holds_alternative<Quiesce>(request) ||
         std::holds_alternative<Foresee>(request) || std::holds_alternative<Undo>(request) ||
         std::holds_alternative<Refresh>(request);
}

class TracerProcess {
 public:
  void run() {
    while (!channel_.closed() || main_.worker.joinable() || forgets_.worker.joinable()) {
      loop_.run_once();
      serve_requests(forgets_);
      serve_requests(main_);
      if (channel_.closed()) {
        channel_watch_.reset();
      } else {
        channel_watch_.set_events(channel_.has_backlog() ? EPOLLIN | EPOLLOUT : EPOLLIN);
      }
      if (files_ && files_->contents().has_bursts() && !burst_timer_.running()) {
        burst_timer_.start(Contents::idle_time);
      }
      if (files_ && !files_->contents().removed().is_empty() && !removal_timer_.running())
        removal_timer_.start(RemovedFiles::review_interval);
      if (files_ && files_->tracer().room_waits().holds_threads() && !room_timer_.running())
        room_timer_.start(room_retry_interval);
      if (files_ && !files_->contents().grants().is_empty() && !grant_timer_.running())
        grant_timer_.start(Grants::collect_interval);
      if (files_ && files_->name_locks().holds_folders() && !folder_timer_.running())
        folder_timer_.start(files_->name_locks().review_interval());
      if (files_ && files_->tracer().holds_swaps() && !swap_timer_.running())
        swap_timer_.start(500us);
      if (files_ && !files_->tracer().turns().holds_threads()) held_time().end();
      if (held_time().has_news() && !held_timer_.running()) held_timer_.start(100ms);
      if (const auto due = files_ ? files_->tracer().turns().gathers_until() : std::nullopt)
        turn_timer_.start(*due);
      schedule_contention();
      watch_for_edits();
    }
    if (files_) files_->mark_end();
    // The agent reads on until this process has gone, for the list of kept bytes.
    for (pollfd room{channel_.descriptor(), POLLOUT}; channel_.has_backlog(); channel_.flush())
      ::poll(&room, 1, -1);
  }

 private:
  void receive() {
    channel_.flush();
    while (auto received = channel_.receive()) {
      if (!std::exchange(has_settings_, true)) {
        start(wire::decode<Settings>(received->message).value());
      } else {
        Request request = wire::decode<Request>(received->message).value();
        if (auto* carry = std::get_if<Carry>(&request);
            carry != nullptr && !received->descriptors.empty())
          carry->shard = std::make_shared<Descriptor>(std::move(received->descriptors.front()));
        (std::holds_alternative<Forget>(request) ? forgets_ : main_).requests.push_back(request);
      }
    }
    is_ending_ = is_asked_to_end();
  }

  void start(const Settings& settings) {
    room_patience_ = std::chrono::milliseconds(settings.room_patience_ms);
    set_room_policy({.patience = room_patience_,
                     .report = std::bind_front(&TracerProcess::report_room, this),
                     .is_ending = std::bind_front(&TracerProcess::is_ending, this)});
    try {
      files_.emplace(settings, OffsetTable(Descriptor(tracer_offset_table)),
                     [this](const Report& report) { send(report); });
    } catch (const Error& error) {
      send(Refusal{0, error.what()});
    }
    enlisting_watch_ = IoWatcher(loop_, Descriptor(tracer_enlisting_pipe), EPOLLIN,
                                 [this](std::uint32_t) { enlist(); });
  }

  void report_room(OutOfRoom news) {
    if (news.event == OutOfRoom::Event::wait_began && !news.is_stale && files_)
      files_->on_full_disk();
    if (news.event == OutOfRoom::Event::gave_up && files_)
      news.held_bytes = room_held_by_records(files_->tracer().journals(), news.path);
    send(news);
  }

  bool is_ending() {
    receive();
    return is_ending_;
  }

  [[nodiscard]] bool is_asked_to_end() const {
    return channel_.closed() || std::ranges::any_of(main_.requests, [](const Request& request) {
             return std::holds_alternative<Leave>(request) ||
                    std::holds_alternative<Finish>(request);
           });
  }

  void enlist() {
    pid_t child = 0;
    const bool has_child = ::read(enlisting_watch_.get(), &child, sizeof child) == sizeof child;
    if (!has_child || !files_) return;
    refuse_on_error([this] { files_->before_attaching(); });
    files_->tracer().attach(child);
  }

  void on_child_signal() {
    signalfd_siginfo unused{};
    std::ignore = ::read(signal_watch_.get(), &unused, sizeof unused);
    if (!files_) return;
    held_time().begin();
    if (!files_->tracer().poll()) ::raise(SIGCHLD);
    files_->read_log().flush();
    if (files_->read_log().lags() && !read_log_timer_.running()) read_log_timer_.start(1s);
  }

  void end_idle_bursts() {
    refuse_on_error([this] { files_->contents().end_idle_bursts(Clock::now()); });
  }

  void watch_for_edits() {
    if (!files_ || edit_watch_ || files_->contents().edits_descriptor() < 0) return;
    edit_watch_.emplace(loop_, files_->contents().edits_descriptor(), EPOLLIN,
                        [this](std::uint32_t) {
                          refuse_on_error([this] { files_->contents().save_edits_of_mapped(); });
                        });
  }

  void let_go_of_removed() {
    refuse_on_error([this] { files_->contents().let_go_of_removed(); });
  }

  void collect_covered_writes() {
    refuse_on_error([this] { files_->contents().collect_covered_writes(); });
  }

  void refuse_on_error(const std::function<void()>& action) {
    try {
      action();
    } catch (const Error& error) {
      send(Refusal{0, error.what()});
    }
  }

  // The delay grows, since a thousand nodes may want one name, and is random to keep them apart.
  void schedule_contention() {
    constexpr Duration delay_min = 200us;
    constexpr Duration delay_max = 50ms;
    if (!files_ || !files_->tracer().turns().is_contending()) {
      contention_delay_ = delay_min;
    } else if (!contention_timer_.running()) {
      contention_delay_ = std::clamp(contention_delay_ * 3 / 2, delay_min, delay_max);
      contention_timer_.start(Duration(dice_() % contention_delay_.count()));
    }
  }

  [[nodiscard]] bool can_serve(const Request& request) {
    bool is_ready = false;
    if (files_) refuse_on_error([&] { is_ready = files_->can_serve(request); });
    return is_ready && (forgets_.is_idle() || !needs_whole_journal(request));
  }

  void serve_requests(Lane& lane) {
    while (!lane.worker.joinable() && !lane.requests.empty() && can_serve(lane.requests.front())) {
      NodeFiles::Work work;
      try {
        if (std::holds_alternative<Leave>(lane.requests.front()))
          files_->name_locks().suspend(true);  // No undo will remove the locks that it holds.
        work = files_->serve(lane.requests.front());
      } catch (const Error& error) {
        work.answer.error = error.what();
        if (is_essential(lane.requests.front())) report_failed_home();
      }
      lane.requests.pop_front();
      if (work.rest) {
        start_worker(lane, work);
      } else {
        send(work.answer);
      }
    }
  }

  void start_worker(Lane& lane, NodeFiles::Work& work) {
    try {
      lane.worker = std::jthread([this, &lane, work]() mutable { complete(lane, work); });
    } catch (const std::system_error&) {  // The user is at `ulimit -u`, so the ranks have to wait.
      run_rest(work);
      send(work.answer);
    }
  }

  static void run_rest(NodeFiles::Work& work) {
    try {
      work.rest();
      if (work.amend) work.amend(work.answer);
    } catch (const Error& error) {
      work.answer.error = error.what();
    }
  }

  // Runs on the worker. A `Forget` that fails is made up for by the next, so it waits for no room.
  void complete(Lane& lane, NodeFiles::Work& work) {
    const auto report = [this](const OutOfRoom& news) {
      loop_.post([this, news] { report_room(news); });
    };
    if (&lane == &main_)
      set_room_policy({room_patience_, report, [this] { return is_ending_.load(); }});
    run_rest(work);
    loop_.post([this, &lane, answer = work.answer] {
      lane.worker.join();
      send(answer);
    });
  }

  void report_failed_home() {
    if (const auto failed = files_ ? files_->probe_home() : std::nullopt)
      channel_.send(wire::encode(Report(*failed)));
  }

  void send(const Report& report) {
    if (std::holds_alternative<Refusal>(report)) report_failed_home();
    channel_.send(wire::encode(report));
  }

  EventLoop loop_;
  board::Channel channel_{Descriptor(tracer_channel)};
  IoWatcher channel_watch_{loop_, channel_.descriptor(), EPOLLIN,
                           [this](std::uint32_t) { receive(); }};
  IoWatcher signal_watch_{loop_, child_signals(), EPOLLIN,
                          [this](std::uint32_t) { on_child_signal(); }};
  IoWatcher enlisting_watch_;  // Set once the settings have come.
  Timer read_log_timer_{loop_, [this] { files_->read_log().write_back(); }};
  Timer burst_timer_{loop_, [this] { end_idle_bursts(); }};
  Timer removal_timer_{loop_, [this] { let_go_of_removed(); }};
  Timer grant_timer_{loop_, [this] { collect_covered_writes(); }};
  Timer folder_timer_{loop_,
                      [this] { refuse_on_error([this] { files_->name_locks().review(); }); }};
  Timer turn_timer_{loop_, [this] { files_->tracer().turns().start(); }};
  Timer contention_timer_{loop_, [this] { files_->tracer().turns().retry_waiting(); }};
  Timer swap_timer_{loop_, [this] { files_->tracer().retry_swaps(); }};
  Timer room_timer_{loop_, [this] { files_->tracer().room_waits().retry(); }};
  Timer held_timer_{loop_, [this] { send(held_time().take_report()); }};
  bool has_settings_ = false;
  Duration room_patience_{};
  std::atomic<bool> is_ending_ = false;
  Duration contention_delay_{};
  std::minstd_rand dice_{std::random_device()()};
  std::optional<NodeFiles> files_;  // Stays empty if there can be no journal, which ends the job.
  std::optional<IoWatcher> edit_watch_;
  Lane main_;
  // Apart, since they visit every journal. A disk that has stalled must not hold up the checkpoints
  // of a job that writes nothing there.
  Lane forgets_;
};

}  // namespace

int run_tracer() {
  // The agent decides when this process ends. A file at its limit is an error of one call.
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, tracer_name);
  board::raise_priority();
  TracerProcess().run();
  return EXIT_SUCCESS;
}

}  // namespace tocsin::snapshot::files
