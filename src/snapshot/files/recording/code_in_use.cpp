#include "snapshot/files/recording/code_in_use.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/script_name.hpp"
#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t reported_max = 1024;  // A job may write a script for each of its tasks.
constexpr std::size_t modules_max = 32768;  // One import may bring a thousand.
constexpr std::size_t scanned_max = 1024;
constexpr std::size_t scanned_size_max = 256 << 10;
constexpr std::size_t variables_max = 512;
constexpr std::size_t name_size_max = 64;
constexpr std::size_t value_size_max = 256;

// Sites keep their users' files elsewhere below /usr.
bool belongs_to_system(const std::string& path) {
  constexpr std::array folders{"/bin",       "/etc",         "/lib",      "/lib64",
                               "/proc",      "/sbin",        "/usr/bin",  "/usr/lib",
                               "/usr/lib64", "/usr/libexec", "/usr/sbin", "/usr/share"};
  return std::ranges::any_of(folders,
                             [&](const char* folder) { return is_at_or_under(path, folder); });
}

// What to record for an opened file. Python reads byte code in place of a module's source, and its
// standard library makes no case.
std::optional<std::string> source_of(const std::string& path) {
  if (path.find("/lib/python") != path.npos && path.find("-packages/") == path.npos)
    return std::nullopt;
  constexpr std::string_view cache = "/__pycache__/";
  const std::size_t folder = path.rfind(cache);
  if (folder == path.npos) return path;
  const std::string name = path.substr(folder + cache.size());
  return fmt::format("{}/{}.py", path.substr(0, folder), name.substr(0, name.find('.')));
}

bool is_code(std::string_view name, const Attributes& attributes) {
  if (name.ends_with(".so") || name.find(".so.") != std::string_view::npos) {
    return attributes.owner == ::geteuid() && !name.starts_with("libmpi") &&
           !name.starts_with("libtocsin");
  }
  return (attributes.mode & S_IXUSR) != 0 || is_name_of_script(name) || name.ends_with(".pyc");
}

// The site's files, and those that set up a shell, as .bashrc and a virtual environment's
// `activate` do, refer to many variables that make none.
bool may_set_up_a_case(const std::string& path, const Status& status) {
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  return status.attributes.owner == ::geteuid() && status.stamp.size > 0 &&
         status.stamp.size <= scanned_size_max && !name.starts_with('.') && name != "activate" &&
         name != "activate.csh" && name != "activate.fish" &&
         path.find("-packages/") == path.npos && !is_kernel_interface(path);
}

// As in $NAME, ${NAME} and $(NAME), or after a word that asks for one: `getenv NAME`, `env:NAME`.
// Not those that the text has set by then: it may be the batch script, which the job only copies.
std::vector<std::string_view> references_in(std::string_view text) {
  const auto is_in_name = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_';
  };
  constexpr auto requests =
      std::to_array<std::string_view>({"ENV", "GETENV", "env", "env_var", "environ", "getenv"});
  std::vector<std::string_view> names;
  std::set<std::string_view> assigned;
  std::string_view previous;
  const auto* line = text.begin();  // From its first letter that is no blank.
  for (const auto* next = text.begin(); next != text.end();) {
    const auto* const first = std::find_if(next, text.end(), is_in_name);
    const std::string_view gap(next, first);
    next = std::find_if_not(first, text.end(), is_in_name);
    const std::string_view word(first, next);
    const bool is_asked_for =
        std::ranges::count(requests, previous) > 0 && gap.find('\n') == gap.npos;
    const std::string_view rest(next, text.end());
    if (const std::size_t end = gap.rfind('\n'); end != gap.npos)
      line = gap.begin() + std::min(gap.find_first_not_of(" \t", end + 1), gap.size());
    // A comment may show how to set it.
    const std::string_view lead(line, first);
    const bool may_set = lead.empty() || lead.starts_with("export ") || lead == "setenv ";
    if (is_asked_for || gap.ends_with('$') || gap.ends_with("${") || gap.ends_with("$(")) {
      if (!assigned.contains(word)) names.push_back(word);
    } else if (may_set && (rest.starts_with('=') || previous == "setenv")) {
      // The value may come from the old one, as in NAME=${NAME:-1}.
      const std::string_view value = rest.substr(0, value_size_max);
      if (value.substr(0, value.find_first_of(";\n")).find(word) == value.npos)
        assigned.insert(word);
    }
    previous = word;
  }
  return names;
}

}  // namespace

void CodeInUse::on_executed(pid_t process) {
  if (!is_wanted_) return;
  const std::optional<std::string> path = read_link(fmt::format("/proc/{}/exe", process));
  // A restorer is this very program.
  if (path && is_news(*path) && path != read_link("/proc/self/exe")) report(*path);
}

void CodeInUse::on_opened(const std::string& path) {
  if (!is_wanted_ || !is_news(path)) return;
  const std::optional<std::string> source = source_of(path);
  if (!source || !is_news(*source)) return;
  const std::optional<Status> status = cached_status_of(path);
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  if (!status || !status->is_regular()) return;
  is_code(name, status->attributes) ? report(*source) : scan(path, *status);
}

void CodeInUse::scan(const std::string& path, const Status& status) {
  if (!may_set_up_a_case(path, status) || scanned_.size() == scanned_max ||
      !scanned_.insert(path).second) {
    return;
  }
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  std::string text(status.stamp.size, '\0');
  text.resize(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0));
  if (text.find('\0') != text.npos) return;
  CodeUsed used;
  for (const std::string_view name : references_in(text)) {
    if (name.empty() || name.size() > name_size_max || variables_.size() == variables_max) continue;
    if (variables_.emplace(name).second) used.variables += fmt::format("{}\n", name);
  }
  if (!used.variables.empty()) on_used_(used);
}

bool CodeInUse::is_news(const std::string& path) const {
  const bool has_room = is_installed_module(path) ? module_count_ < modules_max
                                                  : reported_.size() - module_count_ < reported_max;
  return has_room && !belongs_to_system(path) && !reported_.contains(path);
}

void CodeInUse::report(const std::string& path) {
  reported_.insert(path);
  if (is_installed_module(path)) ++module_count_;
  on_used_({path});
}

}  // namespace tocsin::snapshot::files
