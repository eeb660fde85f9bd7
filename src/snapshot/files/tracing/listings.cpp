#include "snapshot/files/tracing/listings.hpp"

#include <dirent.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <cstring>

#include "snapshot/files/journal/names.hpp"
#include "snapshot/files/tracing/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr int call_instruction_size = 2;

// Empty if the entries are malformed, as when another thread has written over them.
std::optional<std::string> without_journals(std::string_view entries) {
  constexpr std::size_t name_offset = offsetof(dirent64, d_name);
  std::string shown;
  while (!entries.empty()) {
    decltype(dirent64::d_reclen) size = 0;
    if (entries.size() <= name_offset) return std::nullopt;
    std::memcpy(&size, &entries[offsetof(dirent64, d_reclen)], sizeof size);
    if (size <= name_offset || size > entries.size()) return std::nullopt;
    if (!entries.substr(name_offset).starts_with(journal_prefix)) shown += entries.substr(0, size);
    entries.remove_prefix(size);
  }
  return shown;
}

}  // namespace

void hide_journals(pid_t thread, user_regs_struct registers) {
  if (static_cast<long>(registers.rax) <= 0) return;
  std::string entries(registers.rax, '\0');
  if (!Tracee(thread, {}).read(registers.rsi, std::as_writable_bytes(std::span(entries)))) return;
  std::optional<std::string> shown = without_journals(entries);
  if (!shown || shown->size() == entries.size()) return;

  const iovec local{shown->data(), shown->size()};
  const iovec remote{reinterpret_cast<void*>(registers.rsi), shown->size()};
  if (::process_vm_writev(thread, &local, 1, &remote, 1, 0) < 0) return;
  registers.rax = shown->size();
  if (shown->empty()) {  // That would mean the end of the folder, so the call is made again.
    registers.rax = registers.orig_rax;
    registers.rip -= call_instruction_size;
  }
  ::ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
}

}  // namespace tocsin::snapshot::files
