#include "snapshot/family/proc_text.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <charconv>
#include <iterator>
#include <sstream>

#include "base/descriptor.hpp"

namespace tocsin::snapshot::family {
namespace {

// Replaces up to `count` pids, each of which is followed by a space.
void replace_pids(std::string& text, std::size_t place, std::size_t count,
                  const std::function<pid_t(pid_t)>& known_pid) {
  for (pid_t real = 0; count > 0 && place < text.size(); --count) {
    const auto [end, error] = std::from_chars(&text[place], text.data() + text.size(), real);
    if (error != std::errc()) break;
    const std::string known = std::to_string(known_pid(real));
    text.replace(place, end - &text[place], known);
    place += known.size() + 1;
  }
}

std::string read_text(const std::string& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> piece;
  for (ssize_t size = 0; (size = ::read(file.get(), piece.data(), piece.size())) > 0;) {
    text.append(piece.data(), size);
  }
  return text;
}

}  // namespace

// Such as "12 (name) S 11 10 9 ...". The name may hold any character.
ProcessStatus::ProcessStatus(const std::string& text) {
  const std::size_t name = text.find('(');
  const std::size_t rest = text.rfind(')') + 1;
  if (name == 0 || name >= rest) return;
  fields_ = {"", text.substr(0, name - 1), text.substr(name, rest - name)};
  std::istringstream words(text.substr(rest));
  fields_.insert(fields_.end(), std::istream_iterator<std::string>(words), {});
}

ProcessStatus ProcessStatus::of(pid_t process) {
  return ProcessStatus(read_text(fmt::format("/proc/{}/stat", process)));
}

std::int64_t ProcessStatus::number(std::size_t field) const {
  return field < fields_.size() ? std::atoll(fields_[field].c_str()) : 0;
}

Identity ProcessStatus::identity() const {
  return {.pid = (*this)[pid],
          .start_time = number(start_time),
          .own = {number(own_time), number(own_time + 1)},
          .children = {number(children_time), number(children_time + 1)}};
}

std::string ProcessStatus::text_as_seen(const IdView& view, bool is_of_thread) const {
  if (fields_.size() <= start_time) return "";
  std::vector<std::string> fields = fields_;
  const auto set = [&](std::size_t field, std::int64_t value) {
    fields[field] = std::to_string(value);
  };
  for (const Field field : {pid, parent, group, session})
    set(field, view.known_pid((*this)[field]));
  const Identity known = view.known_identity(identity());
  set(start_time, known.start_time);
  set(children_time, known.children.user);
  set(children_time + 1, known.children.system);
  if (!is_of_thread) {
    set(own_time, known.own.user);
    set(own_time + 1, known.own.system);
  }
  return fmt::format("{}\n", fmt::join(fields.begin() + 1, fields.end(), " "));
}

std::string read_with_known_pids(const std::string& path, const IdView& view) {
  const std::string original = read_text(path);
  std::string text = original;
  if (path.ends_with("/children")) {
    replace_pids(text, 0, text.size(), view.known_pid);
  } else if (path.ends_with("/stat")) {
    text = ProcessStatus(text).text_as_seen(view, path.find("/task/") != std::string::npos);
  } else {
    for (const std::string_view key : {"\nTgid:\t", "\nPid:\t", "\nPPid:\t", "\nNStgid:\t",
                                       "\nNSpid:\t", "\nNSpgid:\t", "\nNSsid:\t"}) {
      const std::size_t line = text.find(key);
      if (line != std::string::npos) replace_pids(text, line + key.size(), 1, view.known_pid);
    }
  }
  return text != original ? text : "";
}

// Such as "350735.47 234388.90". The second number is the time that cores have been idle.
std::string read_uptime(const IdView& view) {
  const std::int64_t shift = image::shift_of(CLOCK_BOOTTIME, view.clock_shifts);
  const std::string text = shift != 0 ? read_text("/proc/uptime") : "";
  if (text.empty()) return "";
  char* rest = nullptr;
  const double seconds = std::strtod(text.c_str(), &rest) + static_cast<double>(shift) / 1e9;
  return fmt::format("{:.2f}{}", seconds, rest);
}

}  // namespace tocsin::snapshot::family
