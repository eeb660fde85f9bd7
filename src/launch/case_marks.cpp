#include "launch/case_marks.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>

#include "agent/code/pinned_files.hpp"
#include "base/checksum.hpp"

namespace tocsin::launch {
namespace {

constexpr std::size_t input_compared_max = 1 << 20;

std::uint64_t checksum_of(const std::string& text) {
  return checksum(std::as_bytes(std::span(text)));
}

CaseMark make_mark(std::string_view kind, std::uint64_t value, std::string difference) {
  const std::string prefix = fmt::format(".tocsin-{}.", kind);
  return {prefix, fmt::format("{}{:016x}", prefix, value), std::move(difference)};
}

// These are passed on out of habit, and change from one allocation to the next.
bool describes_the_site(std::string_view name) {
  return name.ends_with("PATH") || name.starts_with("SLURM_") || name.starts_with("HOST") ||
         name == "TMPDIR" || name == "DISPLAY";
}

}  // namespace

std::vector<CaseMark> case_marks(const RunOptions& options) {
  // Images hold absolute paths, so a job that resumed in a copy would write to the original.
  std::error_code ignored;
  const std::string folder = std::filesystem::canonical(
      options.working_folder.empty() ? "." : options.working_folder, ignored);
  std::vector marks{make_mark("wdir", checksum_of(folder),
                              "ran in another working folder, and would go on writing there")};
  // A bare name means another program after `module load`.
  const std::string& program = options.job.command.front();
  if (const auto found = agent::search_path(program); found && program.find('/') == program.npos) {
    marks.push_back(make_mark("program", checksum_of(std::filesystem::canonical(*found, ignored)),
                              "found another " + program + " in its PATH"));
  }
  for (const std::string& name : options.passed_variables) {
    if (describes_the_site(name)) continue;
    const char* value = std::getenv(name.c_str());
    marks.push_back(make_mark(fmt::format("variable-{:016x}", checksum_of(name)),
                              checksum_of(value != nullptr ? value : ""),
                              "had another value of " + name));
  }
  if (options.input_checksum)
    marks.push_back(make_mark("input", *options.input_checksum, "had another standard input"));
  return marks;
}

std::optional<std::uint64_t> identify_input() {
  struct stat status {};
  if (::fstat(STDIN_FILENO, &status) < 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0)
    return std::nullopt;
  std::string head(input_compared_max, '\0');
  const ssize_t size = ::pread(STDIN_FILENO, head.data(), head.size(), 0);
  if (size <= 0) return std::nullopt;
  head.resize(static_cast<std::size_t>(size));
  return checksum_of(head);
}

}  // namespace tocsin::launch
