// One node's watcher with no agent around it, for the tests in this folder and for benchmarks.
//
//   files-node JOB HOST JOURNAL volatile|durable [IGNORED...]
//
// It waits for a full disk for ROOM_PATIENCE_MS, if that variable is set. With IS_ONLY_HOST, host 0
// knows that the job has no other.
// It reads requests from standard input and writes events to standard output, as lines of JSON.
#include <fcntl.h>

#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "agent/agent.hpp"
#include "agent/children/async_exec.hpp"
#include "agent/children/process_table.hpp"
#include "agent/signals.hpp"
#include "snapshot/tracer/tracer_process.hpp"
#include "snapshot/tracer/watcher.hpp"

namespace {

using namespace tocsin;
using namespace snapshot::files;
using nlohmann::json;

void emit(const json& event) { std::cout << event << std::endl; }

void emit_kept(const Kept& kept) {
  for (const KeptFile& file : kept.is_at_end ? kept.files : std::vector<KeptFile>())
    emit({{"kept", {{"path", file.path}, {"place", file.place}, {"size", file.size}}}});
}

Undo parse_undo(const json& line) {
  Undo undo{.version = line["version"],
            .round = line["round"],
            .discards = line.value("discards", false)};
  for (const json& lost : line["lost"]) undo.lost.push_back({node_at(lost[0]), lost[1]});
  for (const json& manifest : line["manifests"]) undo.manifests.push_back(manifest);
  return undo;
}

ShareUndo parse_sharing(const json& line) {
  ShareUndo request{.step = line["step"], .undo = parse_undo(line)};
  for (const json& host : line["hosts"]) request.hosts.push_back(node_at(host));
  for (const json& lost : line["adopted"]) request.adopted.push_back({node_at(lost[0]), lost[1]});
  for (const json& letter : line["letters"])
    request.letters.push_back({node_at(letter[0]), letter[1]});
  return request;
}

Request parse_request(const json& line) {
  const std::string verb = line["verb"];
  if (verb == "cut") return Cut{line["version"]};
  if (verb == "sync") return Sync{line.value("is_last", false)};
  if (verb == "quiesce") return Quiesce{line["version"]};
  if (verb == "meet") return Quiesce{.hosts = {node_at(0), node_at(1)}};
  if (verb == "share") return parse_sharing(line);
  if (verb == "undo") return parse_undo(line);
  if (verb == "refresh") return Refresh{};
  if (verb == "forget") return Forget{line["version"]};
  if (verb == "leave") return Leave{};
  if (verb == "list_kept") return ListKept{line["is_final"]};
  return Finish{};
}

class Node {
 public:
  explicit Node(const Settings& settings)
      : watcher_(loop_, settings, OffsetTable(0),
                 {.on_refusal =
                      [](const Refusal& refusal) {
                        emit({{"refusal", refusal.reason}});
                      },
                  .on_exit = [](const Exit&) {},
                  .on_tracer_lost =
                      [] {
                        emit({{"refusal", "the tracer is lost"}});
                      },
                  .on_out_of_room =
                      [](const OutOfRoom& news) {
                        emit({{"room", news.event}});
                      },
                  .on_kept = emit_kept}) {
    emit({{"tracer", watcher_.enlistment().tracer}});
  }

  void run() {
    while (input_) loop_.run_once();
  }

 private:
  void read_input() {
    std::array<char, 4096> buffer{};
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size <= 0) return input_.reset();
    unread_.append(buffer.data(), size);
    for (std::size_t end = 0; (end = unread_.find('\n')) != std::string::npos;) {
      serve(json::parse(unread_.substr(0, end)));
      unread_.erase(0, end + 1);
    }
  }

  void serve(const json& line) {
    if (line["verb"] == "start") return start(line["command"]);
    if (line["verb"] == "is_stopped") return emit({{"answer", watcher_.is_stopped(line["pid"])}});
    watcher_.request(parse_request(line), [](const Answer& answer) {
      json letters = json::array();
      for (const auto& [peer, text] : answer.sharing.letters)
        letters.push_back({index_of(peer), text});
      emit({{"answer",
             {{"letters", letters},
              {"objects", answer.sharing.objects},
              {"error", answer.error},
              {"warnings", answer.warnings},
              {"manifest", answer.manifest}}}});
    });
  }

  // The child's output goes to standard error.
  void start(const std::vector<std::string>& command) {
    agent::AsyncExec::Request request{
        .executable = command.front(),
        .arguments = command,
        .environment = {"PATH=/usr/bin:/bin"},
        .streams = {.input = nothing_.get(), .output = STDERR_FILENO, .channel = nothing_.get()},
        .enlistment = watcher_.enlistment()};
    starts_.emplace_back(loop_, std::move(request), [](pid_t child, int error) {
      emit({{"answer", error == 0 ? child : -error}});
    });
  }

  static void reap() {
    while (const std::optional<agent::ChildChange> change = agent::next_child_change()) {
      if (change->exit) emit({{"exit", change->pid}, {"status", change->exit->as_number()}});
    }
  }

  EventLoop loop_;
  Watcher watcher_;
  Descriptor nothing_{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  IoWatcher input_{loop_, STDIN_FILENO, EPOLLIN, [this](std::uint32_t) { read_input(); }};
  IoWatcher signals_ = agent::watch_signals(loop_, [](int) { reap(); });
  std::string unread_;
  std::list<agent::AsyncExec> starts_;
};

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments + 1, arguments + count);
  if (words.at(0) == tracer_command) return run_tracer();
  agent::block_signals();
  const char* patience = std::getenv("ROOM_PATIENCE_MS");
  Settings settings{.job = JobId{std::stoull(words.at(0))},
                    .host = node_at(std::stoul(words.at(1))),
                    .journal = words.at(2),
                    .durable = words.at(3) == "durable",
                    .ignored = {words.begin() + 4, words.end()},
                    .room_patience_ms = patience != nullptr ? std::stol(patience) : 0};
  // No agent tells the others of a new journal, so each node takes its home for shared.
  settings.founder_count = std::getenv("IS_ONLY_HOST") != nullptr ? 1 : 0;
  Node(settings).run();
}
