// The logs of a journal, as bytes and as records, the undo that acts on them, and its lists of
// paths.
#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>

#include "input.hpp"
#include "snapshot/files/undo/cached_paths.hpp"
#include "snapshot/files/undo/history.hpp"
#include "snapshot/files/undo/undo.hpp"

using namespace tocsin;
using namespace tocsin::snapshot::files;

namespace {

constexpr JobId job{1};

class Sandbox {
 public:
  Sandbox() {
    TOCSIN_ASSERT(::mkdtemp(root_.data()) != nullptr);
    TOCSIN_ASSERT(::mkdir(join(root_, "d").c_str(), S_IRWXU) == 0);
    write_at(open_file(join(root_, "a"), O_WRONLY | O_CREAT).get(), 0, fuzz::secret, "a");
  }
  ~Sandbox() {
    for (const char* name : names) ::chmod(join(root_, name).c_str(), S_IRWXU);
    remove_folder(root_);
  }

  [[nodiscard]] const std::string& root() const { return root_; }

  // A record may name any file of its user, and any size, so the fuzzer's are kept within bounds.
  void confine(Entry& entry) const {
    std::visit([this](auto& record) { confine_members(record); }, entry);
  }

 private:
  static constexpr std::array names{"a", "b", "d", "d/a"};

  void confine(std::string& path) const { path = join(root_, names[path.size() % names.size()]); }

  void confine_members(auto& record) const {
    constexpr std::array<mode_t, 4> types{S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO};
    if constexpr (requires { record.path; }) confine(record.path);
    if constexpr (requires { record.to; }) confine(record.to);
    if constexpr (requires { record.target; }) confine(record.target);
    if constexpr (requires { record.source; }) confine(record.source);
    if constexpr (requires { record.copy.size(); }) confine(record.copy);
    if constexpr (requires { record.place; }) {
      confine(record.place);
      record.kept = names[record.kept.size() % names.size()];
    } else if constexpr (requires { record.kept; }) {
      if (record.kept) confine(*record.kept);
    }
    if constexpr (requires { record.offset; }) record.offset %= 1 << 16;
    if constexpr (requires { record.before; }) record.before.size %= 1 << 16;
    if constexpr (requires { record.attributes; }) {
      record.attributes = {types[record.attributes.mode % types.size()] | S_IRWXU, ::geteuid(),
                           ::getegid()};
    }
  }

  std::string root_ = std::filesystem::temp_directory_path() / "tocsin-fuzz-XXXXXX";
};

std::size_t count_records(const std::string& log) {
  std::size_t count = 0;
  LogReader(log).for_each([&](const Record&, std::uint64_t) { ++count; });
  return count;
}

void write_log(const std::string& path, fuzz::Input& input, const Sandbox& sandbox) {
  LogWriter log(path, false);
  const std::size_t count = input.below(12);
  for (std::size_t index = 0; index < count; ++index) {
    auto record = input.draw<Record>();
    sandbox.confine(record.entry);
    log.append(record.time, record.call, record.entry);
    if (input.draw<bool>()) log.commit();
  }
  TOCSIN_ASSERT(count_records(path) == count);
  if (input.below(4) != 1) return;
  // A log that a crash has cut short is never an error.
  const std::uint64_t size = status_of(path)->stamp.size;
  TOCSIN_ASSERT(::truncate(path.c_str(), size - std::min<std::uint64_t>(size, input.below(256))) ==
                0);
  TOCSIN_ASSERT(count_records(path) <= count);
}

// The paths in such a list are only looked up, so they need not be confined.
void read_list_of_paths(const Journal& journal, const std::string& folder, ByteView bytes) {
  const std::string list = join(folder, "undone.other.0");
  write_at(open_file(list, O_WRONLY | O_CREAT).get(), 0, bytes, list);
  std::set<std::string> seen;
  try {
    MissingNames missing;
    refresh_paths(journal, seen, missing);
    TOCSIN_ASSERT(seen.contains(list));
  } catch (const Error&) {
    TOCSIN_ASSERT(seen.empty());
  }
  TOCSIN_ASSERT(::unlink(list.c_str()) == 0);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  fuzz::check_decoder<Record>(std::as_bytes(std::span(data, size)));
  const Sandbox sandbox;
  Journal journal(JournalFolder::make(join(sandbox.root(), "journal")).value(),
                  writer_name(job, NodeId{0}), false);
  const std::string folder = journal.make_version_folder(0);
  read_list_of_paths(journal, folder, std::as_bytes(std::span(data, size)));
  const Undo request{.lost = {{NodeId{1}, input.draw<bool>()}}};
  for (const NodeId host : {NodeId{0}, NodeId{1}}) {
    write_log(join(folder, fmt::format("log.{}.0", writer_name(job, host))), input, sandbox);
  }
  if (input.below(4) == 1) write_log(journal.path("progress.other.0"), input, sandbox);
  // Records that come from raw bytes are not confined, and so are only read.
  const std::string noise = join(folder, "log.noise.0");
  write_at(open_file(noise, O_WRONLY | O_CREAT).get(), 0, input.take_rest(), noise);
  if (count_records(noise) > 0) return 0;

  try {
    undo(journal, job, request, {});
  } catch (const Error&) {
    return 0;
  }
  const History left = read_history(journal, 0);
  TOCSIN_ASSERT(left.logs.empty() && left.interruptions.empty());
  return 0;
}
