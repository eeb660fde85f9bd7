#include "snapshot/tracer/watcher.hpp"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <future>

#include "base/overloaded.hpp"
#include "base/pipe.hpp"
#include "snapshot/files/journal/names.hpp"
#include "snapshot/tracer/filter.hpp"
#include "snapshot/tracer/tracer_process.hpp"

namespace tocsin::snapshot::files {
namespace {

// Returns minus the error number on failure.
pid_t spawn_tracer(JobId job, int channel, int enlisting_pipe, int offsets) {
  // Copies under high numbers, since each may now have the number that another is to get.
  const Descriptor first(::fcntl(channel, F_DUPFD_CLOEXEC, tracer_offset_table + 1));
  const Descriptor second(::fcntl(enlisting_pipe, F_DUPFD_CLOEXEC, tracer_offset_table + 1));
  const Descriptor third(::fcntl(offsets, F_DUPFD_CLOEXEC, tracer_offset_table + 1));
  if (!first || !second || !third) return -errno;
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, first.get(), tracer_channel);
  ::posix_spawn_file_actions_adddup2(&actions, second.get(), tracer_enlisting_pipe);
  ::posix_spawn_file_actions_adddup2(&actions, third.get(), tracer_offset_table);
  const std::string name = job_name(job);
  const std::array<const char*, 4> arguments{"tocsin", tracer_command, name.c_str(), nullptr};
  pid_t tracer = 0;
  const int error = ::posix_spawn(&tracer, "/proc/self/exe", &actions, nullptr,
                                  const_cast<char* const*>(arguments.data()), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? tracer : -error;
}

}  // namespace

Watcher::Watcher(EventLoop& loop, const Settings& settings, const OffsetTable& offsets,
                 Handlers handlers)
    : handlers_(std::move(handlers)), handling_timer_(loop, [this] { receive(); }) {
  for (const bool status : {false, true}) {
    for (const bool lookups : {false, true})
      filters_.emplace(ExtraTraps{status, lookups},
                       Filter{seccomp_filter(settings, {status, lookups})});
  }
  auto [ours, theirs] = board::Channel::make_pair();
  Pipe pipe = make_pipe();
  // The tracer is the child of a thread of its own, so that the agent, which waits for and kills
  // all of its main thread's children after each attempt, does not see it.
  std::promise<pid_t> started;
  std::future<pid_t> tracer = started.get_future();
  parent_thread_ =
      std::thread([started = std::move(started), job = settings.job, channel = theirs.get(),
                   enlisting_pipe = pipe.reading.get(), table = offsets.descriptor()]() mutable {
        const pid_t child = spawn_tracer(job, channel, enlisting_pipe, table);
        started.set_value(child);
        if (child > 0) ::waitpid(child, nullptr, 0);
      });
  const pid_t pid = tracer.get();
  if (pid < 0) {
    parent_thread_.join();
    errno = -pid;
    throw_system_error("start the process that watches files");
  }

  enlisting_pipe_ = std::move(pipe.writing);
  tracer_ = pid;
  channel_.emplace(std::move(ours));
  channel_watch_ = IoWatcher(loop, channel_->descriptor(), EPOLLIN, [this](std::uint32_t) {
    flush();
    receive();
  });
  send(wire::encode(settings));
}

Watcher::~Watcher() {
  handlers_.on_kept = [](const Kept&) {};
  if (parent_thread_.joinable()) request(Leave{}, [](const Answer&) {});
  close(10s);
}

void Watcher::close(Duration limit) {
  if (!parent_thread_.joinable()) return;
  channel_watch_.reset();
  handling_timer_.stop();
  // The tracer exits once it has served what it was sent, and so closes the channel.
  ::shutdown(channel_->descriptor(), SHUT_WR);
  pollfd closing{.fd = channel_->descriptor(), .events = POLLIN};
  while (!channel_->closed() && ::poll(&closing, 1, limit / 1ms) > 0) {
    read_reports();
    for (const Report& report : std::exchange(unhandled_, {})) {
      if (const auto* kept = std::get_if<Kept>(&report)) handlers_.on_kept(*kept);
    }
  }
  if (channel_->closed()) {
    parent_thread_.join();
  } else {
    parent_thread_.detach();
  }
}

Enlistment Watcher::enlistment(bool is_restoring) const {
  return {.tracer = tracer_,
          .pipe = enlisting_pipe_.get(),
          .filter = &filters_.at(is_restoring ? ExtraTraps() : extra_traps_).program};
}

void Watcher::request(const Request& request, AnswerHandler on_answer) {
  (std::holds_alternative<Forget>(request) ? unanswered_forgets_ : unanswered_)
      .push_back(std::move(on_answer));
  const auto* carry = std::get_if<Carry>(&request);
  if (carry == nullptr || !carry->shard) return send(wire::encode(request));
  send(wire::encode(request), std::array{carry->shard->get()});
}

void Watcher::send(ByteView message, std::span<const int> descriptors) {
  channel_->send(message, descriptors);
  flush();
}

void Watcher::flush() {
  channel_->flush();
  if (channel_watch_)
    channel_watch_.set_events(channel_->has_backlog() ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

std::vector<Exit> Watcher::unhandled_exits() {
  if (channel_watch_) {
    read_reports();
    handling_timer_.start(Duration::zero());  // The caller is not ready for other handlers to run.
  }
  std::vector<Exit> exits;
  for (const Report& report : unhandled_) {
    if (const auto* exit = std::get_if<Exit>(&report)) exits.push_back(*exit);
  }
  return exits;
}

void Watcher::read_reports() {
  while (const auto received = channel_->receive()) {
    unhandled_.push_back(wire::decode<Report>(received->message).value());
  }
}

void Watcher::receive() {
  handling_timer_.stop();
  read_reports();
  while (!unhandled_.empty()) {
    const Report report = std::move(unhandled_.front());
    unhandled_.pop_front();
    std::visit(Overloaded{[this](const Answer& answer) {
                            extra_traps_ = answer.extra_traps.value_or(extra_traps_);
                            auto& handlers =
                                answer.is_to_forget ? unanswered_forgets_ : unanswered_;
                            const AnswerHandler on_answer = std::move(handlers.front());
                            handlers.pop_front();
                            on_answer(answer);
                          },
                          [this](const Refusal& refusal) { handlers_.on_refusal(refusal); },
                          [this](const NewJournal& made) { handlers_.on_new_journal(made); },
                          [this](const HomeFailed& failed) { handlers_.on_home_failed(failed); },
                          [this](const OutOfRoom& news) { handlers_.on_out_of_room(news); },
                          [this](const Kept& kept) { handlers_.on_kept(kept); },
                          [this](const Reread& reread) { handlers_.on_reread(reread); },
                          [this](const Watched& watched) { handlers_.on_watched(watched); },
                          [this](const JobControl& change) {
                            stopped_.erase(change.pid);
                            if (change.stopped) stopped_.insert(change.pid);
                          },
                          [this](const Exit& exit) { handlers_.on_exit(exit); }},
               report);
  }
  if (!channel_->closed()) return;
  channel_watch_.reset();
  handlers_.on_tracer_lost();
}

}  // namespace tocsin::snapshot::files
