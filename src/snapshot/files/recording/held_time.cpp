#include "snapshot/files/recording/held_time.hpp"

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr Duration sample_interval = 5ms;
constexpr std::int64_t folders_max = 1024;

std::string path_of(const auto& call) {
  if constexpr (requires { call.path; }) return call.path;
  if constexpr (requires { call.file; })
    return call.file.starts_with("/proc/") ? read_link(call.file).value_or("") : call.file;
  return "";
}

}  // namespace

HeldTime& held_time() {
  static HeldTime of_process;
  return of_process;
}

void HeldTime::on_recorded(const change::Change& change) {
  const Duration now = held();
  if (now - sampled_ < sample_interval) return;
  const std::string path = std::visit([](const auto& call) { return path_of(call); }, change);
  if (!path.starts_with('/')) return;
  const Duration sample = now - std::exchange(sampled_, now);
  for (std::size_t slash = 0; slash != std::string::npos; slash = path.find('/', slash + 1))
    folders_[path.substr(0, slash)] += sample;
  if (std::ssize(folders_) < folders_max) return;
  std::erase_if(folders_, [&](const auto& each) { return each.second < 16 * now / folders_max; });
}

// The folders that have most of the time lie one within another, so the last is the deepest.
Watched HeldTime::take_report() {
  const Duration now = held();
  Watched report{(now - std::exchange(reported_, now)) / 1us};
  for (const auto& [folder, time] : folders_) {
    if (!folder.empty() && 2 * time > now) report = {report.microseconds, time / 1us, folder};
  }
  return report;
}

}  // namespace tocsin::snapshot::files
