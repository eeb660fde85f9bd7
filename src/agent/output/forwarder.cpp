#include "agent/output/forwarder.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "base/error.hpp"

namespace tocsin::agent {
namespace {

void forward_all(const ChildOutput& child) {
  for (const auto& source : {child.output.lock(), child.errors.lock()}) {
    if (source) source->forward_all();
  }
}

}  // namespace

OutputForwarder::OutputForwarder(int output, int errors)
    : wakeup_(checked(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")),
      sinks_(output, errors) {}

OutputForwarder::~OutputForwarder() {
  if (!close(Duration::zero())) thread_.wait();
}

bool OutputForwarder::close(Duration limit) {
  if (!thread_.valid()) return true;
  {
    const std::scoped_lock lock(mutex_);
    inbox_.closing = true;
  }
  wake();
  return thread_.wait_for(limit) == std::future_status::ready;
}

void OutputForwarder::keep_copies(std::string stem, bool appends) {
  const std::scoped_lock lock(mutex_);
  inbox_.stem_of_copies = std::move(stem);
  inbox_.appends = appends;
}

void OutputForwarder::keep_transcript(StepOutput step) {
  const std::scoped_lock lock(mutex_);
  inbox_.transcript = std::move(step);
}

void OutputForwarder::note_generation(std::uint64_t first_stamp, GenerationStart start) {
  const std::scoped_lock lock(mutex_);
  inbox_.generations.emplace_back(first_stamp, start);
  if (thread_.valid()) wake();  // It runs once this node has had a child.
}

std::optional<Instant> OutputForwarder::busy_with_files_since() const {
  const Instant since = busy_since_;
  return since != Instant::max() ? std::optional(since) : std::nullopt;
}

ChildOutput OutputForwarder::adopt(Descriptor output, Descriptor errors, const OutputStyle& style,
                                   std::optional<std::uint32_t> rank, std::uint64_t stamp) {
  const std::scoped_lock lock(mutex_);
  const auto add = [&](Descriptor pipe, bool to_errors, const std::string& label) {
    LineSink& sink = to_errors ? sinks_.errors() : sinks_.output();
    LineSink& copy = to_errors ? sinks_.error_copy() : sinks_.output_copy();
    const std::uint32_t writer = rank.value_or(~static_cast<std::uint32_t>(last_writer_id_));
    const auto transcribe = [this, writer, to_errors](std::uint64_t cut, std::string_view text) {
      const int stream = to_errors ? STDERR_FILENO : STDOUT_FILENO;
      if (cut != 0) sinks_.transcribe({.stamp = cut, .writer = writer, .stream = stream}, text);
    };
    return inbox_.sources.emplace_back(std::make_shared<LineSource>(
        std::move(pipe), sink, copy, ++last_writer_id_, label, transcribe));
  };
  ChildOutput child{add(std::move(output), false, style.output_label),
                    add(std::move(errors), !style.merges_errors, style.error_label)};
  child.set_stamp(stamp);
  wake();
  return child;
}

void OutputForwarder::serve_flushes(FlushSocket socket, ChildOutput child) {
  const std::scoped_lock lock(mutex_);
  inbox_.clients.push_back({std::move(socket), std::move(child)});
  if (thread_.valid()) wake();  // No flush comes before the first child.
}

void OutputForwarder::pass_on_unfinished(ChildOutput child) {
  const std::scoped_lock lock(mutex_);
  inbox_.flushing.push_back(std::move(child));
}

void OutputForwarder::print(std::string_view lines) {
  const std::scoped_lock lock(mutex_);
  inbox_.lines += lines;
  wake();
}

// The thread starts on first use, so that the owner can fork or size its descriptor table before
// that. It has every signal blocked, so that a closed reader gives EPIPE and not SIGPIPE.
void OutputForwarder::wake() {
  ::eventfd_write(wakeup_.get(), 1);
  if (thread_.valid()) return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  thread_ = std::async(std::launch::async, &OutputForwarder::forward, this);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

bool OutputForwarder::take_inbox() {
  eventfd_t ignored = 0;
  ::eventfd_read(wakeup_.get(), &ignored);
  std::unique_lock lock(mutex_);
  Inbox inbox = std::exchange(inbox_, {});
  lock.unlock();

  if (inbox.stem_of_copies || inbox.transcript) busy_since_ = Clock::now();
  if (inbox.transcript) sinks_.open_transcript(std::move(*inbox.transcript));
  if (inbox.stem_of_copies) sinks_.open_copies(*inbox.stem_of_copies, inbox.appends);
  for (const auto& [stamp, start] : inbox.generations)
    sinks_.transcribe({.stamp = stamp}, {reinterpret_cast<const char*>(&start), sizeof start});
  std::ranges::move(inbox.sources, std::back_inserter(sources_));
  std::ranges::move(inbox.clients, std::back_inserter(clients_));
  std::ranges::for_each(inbox.flushing, forward_all);
  if (inbox.lines.empty() && !inbox.closing) return true;
  for (const auto& source : sources_) inbox.closing ? source->close() : source->forward();
  sinks_.print(inbox.lines);
  return !inbox.closing;
}

void OutputForwarder::answer(Client& client) {
  const std::optional<FlushRequest> request = client.socket.receive<FlushRequest>();
  if (!request) {
    client.socket = {};
    return;
  }
  // The second read finds the end of a pipe, and so passes on its last line.
  for (const auto& source : sources_) source->forward(), source->forward();
  forward_all(client.child);
  client.socket.send(sinks_.flush(*request));
}

void OutputForwarder::forward() {
  std::vector<pollfd> waits;
  for (bool is_open = true; is_open;) {
    std::erase_if(sources_, [](const auto& source) { return !source->open(); });
    std::erase_if(clients_, [](const Client& client) { return !client.socket; });
    waits.clear();
    for (const auto& source : sources_) waits.push_back({source->pipe(), POLLIN});
    for (const Client& client : clients_) waits.push_back({client.socket.descriptor(), POLLIN});
    waits.push_back({wakeup_.get(), POLLIN});
    busy_since_ = Instant::max();
    ::poll(waits.data(), waits.size(), -1);
    if (sinks_.writes_files()) busy_since_ = Clock::now();

    const std::size_t source_count = sources_.size();
    const std::size_t client_count = clients_.size();
    for (std::size_t index = 0; index < source_count; ++index) {
      if (waits[index].revents != 0) sources_[index]->forward();
    }
    // A flush also covers a child that was adopted just before it.
    if (std::any_of(waits.begin() + std::ptrdiff_t(source_count), waits.end(),
                    [](const pollfd& wait) { return wait.revents != 0; })) {
      is_open = take_inbox();
    }
    for (std::size_t index = 0; index < client_count; ++index) {
      if (waits[source_count + index].revents != 0) answer(clients_[index]);
    }
    sinks_.report_failure();
  }
  sinks_.release_copies();
}

}  // namespace tocsin::agent
