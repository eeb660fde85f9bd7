#include "snapshot/family/restoring/assignment.hpp"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>
#include <memory>

#include "base/build_id.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "board/checkpoint_channel.hpp"
#include "snapshot/family/exchange.hpp"
#include "snapshot/family/library_path.hpp"
#include "snapshot/family/rank.hpp"
#include "snapshot/family/restoring/restorer.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/mapped_files.hpp"
#include "snapshot/image/raw.hpp"

namespace tocsin::snapshot::family {
namespace {

void set_descriptor_flags(const Assignment& assignment, int flags) {
  for (const int descriptor : assignment.descriptors()) ::fcntl(descriptor, F_SETFD, flags);
}

// Empty if it has none, as when it is linked statically.
std::string dynamic_linker_of(int executable) {
  Elf64_Ehdr header{};
  if (::pread(executable, &header, sizeof header, 0) != sizeof header) return "";
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    Elf64_Phdr segment{};
    const auto offset = static_cast<off_t>(header.e_phoff + index * sizeof segment);
    if (::pread(executable, &segment, sizeof segment, offset) != sizeof segment) break;
    if (segment.p_type != PT_INTERP) continue;
    std::string path(std::min<std::size_t>(segment.p_filesz, PATH_MAX), '\0');
    std::ignore =
        ::pread(executable, path.data(), path.size(), static_cast<off_t>(segment.p_offset));
    return path;
  }
  return "";
}

// The library that lies beside another build of `tocsin` could not read this one's images. The file
// is opened only if it has been replaced, since the tracer takes what is opened for the job's code.
bool is_still_installed(int own) {
  const auto path =
      std::filesystem::path(library_path()).parent_path().parent_path() / "bin/tocsin";
  struct stat running {};
  struct stat there {};
  if (::fstat(own, &running) != 0 || ::stat(path.c_str(), &there) != 0) return true;
  if (running.st_dev == there.st_dev && running.st_ino == there.st_ino) return true;
  const Descriptor installed(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return !installed || build_id_of_file(installed.get()) == build_id_of_file(own);
}

void execute_under_audit(int executable, const std::string& name) {
  const std::array<const char*, 2> arguments{name.c_str(), nullptr};
  const Descriptor own(::open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  if (dynamic_linker_of(executable) != dynamic_linker_of(own.get())) return;
  if (std::getenv("LD_TRACE_LOADED_OBJECTS") != nullptr)  // This code is the auditor already.
    checked(::fexecve(executable, const_cast<char* const*>(arguments.data()), environ),
            "execute " + name);
  const std::string path = library_path();
  const Descriptor library(::open(path.c_str(), O_RDONLY));
  if (!library || !is_still_installed(own.get())) return;

  // The first of two settings counts. If the library fails to load, the second variable keeps the
  // linker from running the program.
  std::string audit = fmt::format("LD_AUDIT=/proc/self/fd/{}", library.get());
  std::string only_list = "LD_TRACE_LOADED_OBJECTS=1";
  std::vector<char*> environment{audit.data(), only_list.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("LD_AUDIT=")) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  ::fexecve(executable, const_cast<char* const*>(arguments.data()), environment.data());
}

void announce_succession(const Assignment& assignment) {
  const Bytes bytes =
      wire::encode(Succession{assignment.manifest, assignment.pids, assignment.clock_shifts});
  const std::uint64_t address = image::as_argument(bytes.data());
  const auto exchange = std::make_unique<Exchange>();  // The program's stack may be too small.
  exchange->payload = {address, address + bytes.size()};
  exchange->ask(Exchange::Kind::succession);
}

// If one dies instead, so does the rank, and the rollback begins again.
void await_relatives(const Assignment& assignment) {
  auto count = std::ranges::count_if(assignment.manifest.members,
                                     [](const Member& member) { return !member.wait_status; });
  for (char byte = 0; --count > 0;) {
    if (TEMP_FAILURE_RETRY(::read(assignment.reports, &byte, 1)) != 1) ::raise(SIGKILL);
  }
}

[[noreturn]] void restore_member(const Assignment& assignment, const image::LoadedRegions* staged) {
  const std::vector<Member>& members = assignment.manifest.members;
  std::vector<image::NewPid> pids;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (index == assignment.member) continue;
    pids.push_back({members[index].pid, assignment.pids[index]});
  }
  std::vector<std::pair<int, int>> opened;
  opened.reserve(assignment.opened.size());
  for (const auto& [number, descriptor] : assignment.opened) {
    opened.emplace_back(number, ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  }
  const auto as_pairs = [](const std::vector<Assignment::Opened>& list) {
    std::vector<std::pair<int, int>> pairs;
    pairs.reserve(list.size());
    for (const auto& [index, descriptor] : list) pairs.emplace_back(index, descriptor);
    return pairs;
  };
  image::Source source = assignment.source();
  if (assignment.member == assignment.manifest.rank)
    source.node_memory = assignment.passed[passed_regions];
  image::restore(source, members[assignment.member].offset, assignment.passed,
                 {pids, opened, as_pairs(assignment.memories), as_pairs(assignment.origins),
                  assignment.clock_shifts},
                 staged);
}

}  // namespace

std::vector<int> Estate::descriptors() const {
  std::vector<int> all = passed_to_rank;
  all.insert(all.end(), passed_to_relatives.begin(), passed_to_relatives.end());
  all.push_back(reports);
  for (const OpenedFile& opened : files.descriptors) all.push_back(opened.descriptor);
  for (const OpenedFile& memory : files.memories) all.push_back(memory.descriptor);
  for (const OpenedFile& origin : files.origins) all.push_back(origin.descriptor);
  return all;
}

std::vector<int> Assignment::descriptors() const {
  std::vector<int> all = estate ? estate->descriptors() : passed;
  all.insert(all.end(), {shard, still, orders, reports});
  if (estate)
    all.insert(all.end(), {estate->tree.pid_table, estate->tree.barrier_reading,
                           estate->tree.barrier_writing});
  for (const Opened& file : opened) all.push_back(file.descriptor);
  for (const Opened& memory : memories) all.push_back(memory.descriptor);
  for (const Opened& origin : origins) all.push_back(origin.descriptor);
  return all;
}

Descriptor open_executable(const Member& member, const image::Description& image) {
  for (const image::MappedFile& file : image.mapped_files) {
    if (image.text(file.path) != member.executable) continue;
    return image::open_unchanged(member.executable, file.code);
  }
  return {};
}

void execute(const Assignment& assignment, const Descriptor& executable) {
  constexpr std::string_view action = "hand a process its image";
  const Bytes bytes = wire::encode(assignment);
  const int file = checked(::memfd_create("tocsin-assignment", 0), action);
  checked(::write(file, bytes.data(), bytes.size()), action);
  ::setenv(assignment_variable, std::to_string(file).c_str(), 1);
  set_descriptor_flags(assignment, 0);

  const Member& member = assignment.manifest.members[assignment.member];
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  if (member.stack_limit > stack.rlim_max && assignment.member == assignment.manifest.rank) {
    fmt::print(stderr,
               "tocsin: a rank was saved with a higher stack limit than this host's {} KiB, and "
               "may now run out of stack; raise `ulimit -Hs`\n",
               stack.rlim_max >> 10);
  }
  stack.rlim_cur = std::min<rlim_t>(member.stack_limit, stack.rlim_max);
  ::setrlimit(RLIMIT_STACK, &stack);

  if (executable) execute_under_audit(executable.get(), member.name);
  ::execl("/proc/self/exe", "tocsin", restorer_command, nullptr);
  throw_system_error(action);
}

bool has_executed(const Descriptor& executable) {
  struct stat wanted {};
  struct stat running {};
  return !executable || (::fstat(executable.get(), &wanted) == 0 &&
                         image::raw::stat("/proc/self/exe", &running) == 0 &&
                         wanted.st_dev == running.st_dev && wanted.st_ino == running.st_ino);
}

std::optional<Assignment> inherited_assignment() {
  const char* variable = std::getenv(assignment_variable);
  if (variable == nullptr) return std::nullopt;
  const Descriptor file(std::atoi(variable));
  const Mapping bytes = Mapping::read_only(file.get(), ::lseek(file.get(), 0, SEEK_END));
  Assignment assignment = wire::decode<Assignment>(bytes.bytes()).value();
  // Only what the agent gave the family is to count as inherited.
  set_descriptor_flags(assignment, FD_CLOEXEC);
  return assignment;
}

void become_image(const Assignment& assignment, const image::LoadedRegions* staged) {
  const Manifest& manifest = assignment.manifest;
  try {
    image::note_start();
    if (assignment.member == manifest.rank) {
      announce_succession(assignment);
      await_relatives(assignment);
    } else {
      std::make_unique<Exchange>()->ask(Exchange::Kind::arriving);
    }
    restore_member(assignment, staged);
  } catch (const Error&) {
    report_failure(assignment.orders, preface_for(manifest, manifest.members[assignment.member]));
  }
}

std::string preface_for(const Manifest& manifest, const Member& member) {
  const bool is_rank = &member == &manifest.members[manifest.rank];
  return is_rank ? "" : fmt::format("in its process `{}`, ", member.name);
}

void report_failure(int orders, const std::string& preface) {
  using Kind = board::CheckpointMessage::Kind;
  const board::CheckpointChannel channel{Descriptor(orders)};
  try {
    throw;
  } catch (const image::HostMismatch& error) {
    channel.send(board::CheckpointMessage::with_text(Kind::unfit, preface + error.what()));
  } catch (const Error& error) {
    channel.send(board::CheckpointMessage::with_text(Kind::refused, preface + error.what()));
  }
  while (true) ::pause();
}

}  // namespace tocsin::snapshot::family
