#include "snapshot/tracer/listings.hpp"

#include <dirent.h>
#include <sys/ptrace.h>

#include <cstring>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/tracee.hpp"
#include "snapshot/image/remote.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr int call_instruction_size = 2;

// Empty if the entries are malformed, as when another thread has written over them.
std::optional<std::string> as_shown(const std::function<bool(std::string_view name)>& is_hidden,
                                    std::string_view entries,
                                    const std::optional<family::IdView>& pids) {
  constexpr std::size_t name_offset = offsetof(dirent64, d_name);
  std::string shown;
  shown.reserve(entries.size());
  while (!entries.empty()) {
    decltype(dirent64::d_reclen) size = 0;
    if (entries.size() <= name_offset) return std::nullopt;
    std::memcpy(&size, &entries[offsetof(dirent64, d_reclen)], sizeof size);
    if (size <= name_offset || size > entries.size()) return std::nullopt;
    const std::string_view name = entries.substr(name_offset, size - name_offset);
    if (!pids) {
      if (!is_hidden(name.substr(0, name.find('\0')))) shown += entries.substr(0, size);
    } else if (const auto other = pids->shown_name(name.substr(0, name.find('\0')))) {
      std::string entry = std::string(entries.substr(0, name_offset)) + *other;
      const decltype(size) new_size =
          entry.size() / alignof(dirent64) * alignof(dirent64) + alignof(dirent64);
      entry.resize(new_size);
      std::memcpy(&entry[offsetof(dirent64, d_reclen)], &new_size, sizeof new_size);
      shown += entry;
    }
    entries.remove_prefix(size);
  }
  return shown;
}

}  // namespace

// The shortest entry has 24 bytes, and one with any pid at most 32.
void leave_room_for_pids(pid_t thread, user_regs_struct registers) {
  registers.rdx = static_cast<unsigned>(registers.rdx) / 4 * 3UL;
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

void edit_listing(pid_t thread, user_regs_struct registers,
                  const std::optional<family::IdView>& pids, const IsUnlisted& is_unlisted) {
  if (static_cast<long>(registers.rax) <= 0) return;
  std::string entries(registers.rax, '\0');
  if (!Tracee(thread, {}).read(registers.rsi, std::as_writable_bytes(std::span(entries)))) return;
  const std::string descriptor = Tracee(thread, {}).descriptor(static_cast<int>(registers.rdi));
  const std::string folder = read_link(descriptor).value_or("");
  if (folder.empty()) return;  // The thread has been killed, and will see none of these names.
  std::string path = folder == "/" ? folder : folder + '/';  // Reused, to spare allocations.
  const auto is_hidden = [&, name_offset = path.size()](std::string_view name) {
    return is_hidden_from_job(folder, name) ||
           (is_unlisted && is_unlisted(path.erase(name_offset).append(name), thread));
  };
  std::optional<std::string> shown = as_shown(is_hidden, entries, pids);
  if (!shown || shown == entries) return;

  if (!image::write_remote(thread, registers.rsi, shown->data(), shown->size())) return;
  registers.rax = shown->size();
  if (shown->empty()) {  // That would mean the end of the folder, so the call is made again.
    registers.rax = registers.orig_rax;
    registers.rip -= call_instruction_size;
  }
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

}  // namespace tocsin::snapshot::files
