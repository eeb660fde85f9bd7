#include "launch/upgrades/hand_over.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "launch/files.hpp"
#include "launch/library_variables.hpp"
#include "launch/messages.hpp"
#include "launch/options.hpp"
#include "launch/upgrades/unlabelled_folder.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

// Whoever can change these files can run code as this user. A site's installation belongs to an
// account of its own, which the user trusts already if it owns the running program too.
bool is_trusted(const fs::path& runtime, bool is_installation) {
  struct stat own {};
  if (::stat("/proc/self/exe", &own) != 0) return false;
  std::vector<fs::path> parts{runtime, runtime / "bin", runtime / "bin/mpiexec", runtime / "lib"};
  std::error_code error;
  if (!is_installation) {
    for (fs::recursive_directory_iterator entry(runtime, error), end; !error && entry != end;
         entry.increment(error))
      parts.push_back(entry->path());
  }
  return !error && std::ranges::all_of(parts, [&](const fs::path& part) {
    struct stat status {};
    if (::stat(part.c_str(), &status) != 0) return false;
    if (!is_installation)
      return status.st_uid == ::geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
    return (status.st_uid == ::geteuid() || status.st_uid == 0 || status.st_uid == own.st_uid) &&
           (status.st_mode & S_IWOTH) == 0;
  });
}

bool is_installed(const RuntimeLabel& label) {
  if (!label.installation.is_absolute() || !is_trusted(label.installation, true)) return false;
  return label.build.empty() ? writes_unlabelled_folders(label.installation)
                             : build_of(label.installation) == label.build;
}

// Release 0.3.0 gives the dynamic linker its own path as it is. From /tmp/run-07:40 it would load
// /tmp/run-07, which any user can make.
bool is_safe_to_run_in(const fs::path& runtime, const RuntimeLabel& label) {
  std::error_code ignored;
  return label.release != "0.3.0" || !is_misread_by_linker(fs::canonical(runtime, ignored));
}

// Releases 0.3.0 and 0.3.1 now and then recorded one of their own libraries as an input of the run,
// and would refuse the run because the upgrade has replaced that.
std::vector<std::string> vouching_for_libraries(std::vector<std::string> words,
                                                const fs::path& copy, const RuntimeLabel& label) {
  if (!label.release.starts_with("0.3.") || label.installation.empty()) return words;
  for (const fs::path& file : files_of_runtime(copy))
    words.insert(words.begin(), {"--same-files", label.installation / file});
  return words;
}

// Returns only if that fails, with the reason.
std::string execute(const fs::path& runtime, const std::vector<std::string>& words) {
  std::error_code ignored;
  fmt::print(
      stderr, "{}",
      as_message("this run was begun by another build of Tocsin, and goes on under that one, in " +
                 fs::canonical(runtime, ignored).string()));
  refill_pipes();
  std::string name = "mpiexec";
  std::vector<char*> arguments{name.data()};
  for (const std::string& word : words) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  ::execv((runtime / "bin/mpiexec").c_str(), arguments.data());
  return std::generic_category().message(errno);
}

}  // namespace

void hand_over(const fs::path& folder, RuntimeLabel label, const RunOptions& options, Words words) {
  const fs::path copy = folder / runtime_copy_name;
  const bool has_copy = build_of(copy) == label.build;
  const RuntimeLabel& own = RuntimeLabel::own();
  if (label.build == own.build && (!has_copy || have_same_sizes(copy, own.installation))) return;
  const std::string& name = options.job.protect->folder;
  std::vector<std::string> command(words.begin(), words.end());
  if (label.build.empty()) {
    if (!options.run_id.empty())
      throw Error(
          fmt::format("the --checkpoint-dir {} belongs to another job, which Tocsin 0.2.0 began "
                      "with no --run-id\n  To go on with that run, leave out --run-id.",
                      name));
    label.installation = installation_named_by_images(folder);
    command = without_newer_flags(words, options.job.command.size());
  }
  // This process's parent sees to that, and an older build would refuse the flag.
  const auto requeue = std::ranges::find_if(
      command, [](const std::string& word) { return word == "--requeue" || word == "-requeue"; });
  if (options.requeues && requeue != command.end()) command.erase(requeue);

  std::string obstacle;
  if (has_copy) {
    if (!is_trusted(copy, false)) {
      throw Error(
          fmt::format("{0}/{1} must be yours, and writable by nobody else, since it is to be run\n"
                      "  If nobody else can have changed it, run `chmod -R go-w {0}/{1}`.",
                      name, runtime_copy_name));
    }
    obstacle =
        is_safe_to_run_in(copy, label)
            ? fmt::format("\n  The copy of it in {}/{} cannot be run: {}.", name, runtime_copy_name,
                          execute(copy, vouching_for_libraries(command, copy, label)))
            : "\n  Or move that folder to a path with no `:`, `;` or `$`, and name it so. "
              "The copy of that release in it can then find its libraries.";
  }
  if (label.build != own.build && is_installed(label))
    obstacle += "\n  It is there, but cannot be run: " + execute(label.installation, command) + ".";
  if (!label.has_own_formats()) throw Error(describe_other_release(name, label) + obstacle);
}

std::string describe_other_release(const std::string& name, const RuntimeLabel& label) {
  return fmt::format(
      "the run in the --checkpoint-dir {} was begun by Tocsin {}, and only that release can go on "
      "with it\n  Install it{}, and give this command to its mpiexec. Nothing has been changed.",
      name, label.release,
      label.installation.empty() ? "" : " in " + label.installation.string() + ", where it was");
}

}  // namespace tocsin::launch
