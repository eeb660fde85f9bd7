#include "agent/children/input_record.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>
#include <string_view>
#include <utility>

#include "base/mark_file.hpp"

namespace tocsin::agent {
namespace {

constexpr std::string_view prefix = ".tocsin-stream.";

}  // namespace

std::function<void(InputDigest)> InputRecord::recorder() {
  if (!context_.settings.protect || context_.settings.protect->checked_folder.empty()) return {};
  return std::bind_front(&InputRecord::add, this);
}

void InputRecord::add(InputDigest given) {
  if (!given.extends(latest_)) return;
  const std::string previous = name_of(std::exchange(latest_, given));
  if (!thread_) thread_.emplace(context_.loop, "input");
  thread_->submit("record the input", [folder = context_.settings.protect->checked_folder, previous,
                                       name = name_of(given)](const store::DiskThread::Context&) {
    if (leave_mark(folder, name)) ::unlink(fmt::format("{}/{}", folder, previous).c_str());
  });
}

bool InputRecord::sync() const {
  return (!thread_ && !whole_) ||
         leave_mark(context_.settings.protect->checked_folder, name_of(whole_.value_or(latest_)));
}

std::string InputRecord::name_of(InputDigest digest) {
  return fmt::format("{}{}.{:d}.{:016x}", prefix, digest.length, digest.is_whole, digest.checksum);
}

std::optional<InputDigest> InputRecord::digest_in(const std::string& name) {
  if (!name.starts_with(prefix)) return std::nullopt;
  std::istringstream text(name.substr(prefix.size()));
  InputDigest digest;
  char dot = 0;
  text >> digest.length >> dot >> digest.is_whole >> dot >> std::hex >> digest.checksum;
  return text ? std::optional(digest) : std::nullopt;
}

}  // namespace tocsin::agent
