#include "agent/code/script_record.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <climits>
#include <cstring>
#include <filesystem>

#include "agent/topics.hpp"
#include "base/abstract_socket.hpp"
#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "base/error.hpp"

namespace tocsin::agent {
namespace {

using board::CodeFile;
using Kind = CodeFile::Kind;

constexpr std::string_view action = "open a socket for the ranks' scripts";
constexpr int reports_per_turn = 64;
// A job that writes scripts without end must not fill the agents' memory. Further ones are taken
// for the user's, so a change to one refuses a restart.
constexpr std::size_t written_max = 16384;
constexpr std::uint64_t checksum_of_lost_edition = 2;  // That of a file is odd.

// Zero if the agent does not see that file, as when the process is in a container.
std::uint64_t checksum_as_reported(const ScriptReport& report, const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (::fstat(file.get(), &status) < 0 || status.st_dev != report.device) return 0;
  if (!S_ISREG(status.st_mode) || is_elf_file(file.get())) return 0;
  const std::uint64_t checksum = checksum_of_code(file.get());
  ::fstat(file.get(), &status);
  return ScriptReport::Edition::of(status) == report.edition ? checksum : checksum_of_lost_edition;
}

}  // namespace

ScriptRecord::ScriptRecord(const AgentContext& context, store::DiskThread& thread,
                           std::shared_ptr<PinnedFiles> files)
    : node_(context.node), thread_(thread), files_(std::move(files)) {
  if (context.settings.protect) {
    variable_ = fmt::format("{}=", script_socket_variable);
    return;
  }
  Descriptor socket(
      checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), action));
  const int on = 1;
  checked(::setsockopt(socket.get(), SOL_SOCKET, SO_PASSCRED, &on, sizeof on), action);
  variable_ = fmt::format("{}={}", script_socket_variable, bind_to_free_name(socket.get(), action));
  socket_ =
      IoWatcher(context.loop, std::move(socket), EPOLLIN, [this](std::uint32_t) { receive(); });
}

void ScriptRecord::receive() {
  for (int count = 0; count < reports_per_turn; ++count) {
    ScriptReport report;
    std::array<char, PATH_MAX> path{};
    std::array parts{iovec{&report, sizeof report}, iovec{path.data(), path.size() - 1}};
    // With room for the credentials alone, the kernel drops any descriptors that were sent along.
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(ucred))> control{};
    msghdr message{.msg_iov = parts.data(),
                   .msg_iovlen = parts.size(),
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    if (::recvmsg(socket_.get(), &message, 0) < 0) return;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS || path.front() != '/') continue;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    if (sender.uid == ::getuid())
      on_report(report, std::filesystem::path(path.data()).lexically_normal());
  }
}

void ScriptRecord::on_report(const ScriptReport& report, const std::string& path) {
  if (report.use == ScriptReport::Use::written) {
    if (written_.size() < written_max) add_and_announce({Kind::generated, path});
    return;
  }
  // Writes are reported only for names that end as a script's. For other names, the time must tell.
  const bool may_be_generated = !has_script_ending(path) && report.edition.modified_ns >= start_ns_;
  if (may_be_generated || written_.contains(path) || !read_here_.insert(path).second) return;
  thread_.submit(
      "read a script", [=, this, files = files_](const store::DiskThread::Context& task) {
        const CodeFile script{Kind::script, path, checksum_as_reported(report, path)};
        if (script.checksum == 0) return;
        files->add(script);  // A check of the files may already be queued behind this task.
        task.post([=, this] { add_and_announce(script); });
      });
}

// Hosts that have read the same script make identical announcements, which cost only one flood.
void ScriptRecord::add_and_announce(const CodeFile& script) {
  if (!add(script)) return;
  Bytes payload = wire::encode(script);
  node_.announce(
      {{static_cast<std::uint8_t>(Topic::script), checksum(payload)}, std::move(payload)});
}

void ScriptRecord::on_announced(const protocol::Announcement& announcement) {
  if (const auto script = wire::decode<CodeFile>(announcement.payload)) add(*script);
}

bool ScriptRecord::add(const CodeFile& script) {
  const bool is_new = script.kind == Kind::generated
                          ? written_.insert(script.path).second
                          : !written_.contains(script.path) && known_.insert(script).second;
  if (is_new) {
    thread_.submit("note a script", [script, files = files_](const store::DiskThread::Context&) {
      files->add(script);
    });
  }
  return is_new;
}

}  // namespace tocsin::agent
