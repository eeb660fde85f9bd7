#include "launch/upgrades/hand_over.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"
#include "launch/files.hpp"
#include "launch/library_variables.hpp"
#include "launch/messages.hpp"
#include "launch/options.hpp"
#include "launch/upgrades/trust.hpp"
#include "launch/upgrades/unlabelled_folder.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;

bool is_installed(const RuntimeLabel& label, const fs::path& installation) {
  return label.build.empty() ? writes_unlabelled_folders(installation)
                             : build_of(installation) == label.build;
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

// An image cannot be mended, so a run keeps the bugs of the build that began it.
std::string describe_hand_over(const fs::path& runtime, const RuntimeLabel& label) {
  std::string text =
      "this run was begun by another build of Tocsin, and goes on under that one, in " +
      runtime.string();
  const RuntimeLabel& own = RuntimeLabel::own();
  if (label.build == own.build || ::strverscmp(label.release.c_str(), own.release.c_str()) > 0)
    return text;
  return fmt::format(
      "{}\n  {} {} known wrong answers, which this run may give. To have the fixes, begin it "
      "afresh."
      "\n  CHANGELOG.md lists them, as results that may be wrong.",
      text,
      label.release == own.release ? "Earlier builds of " + own.release
                                   : "Release " + label.release,
      label.release == own.release ? "have" : "has");
}

// Returns only if that fails, with the reason.
std::string execute(const fs::path& runtime, const RuntimeLabel& label,
                    const std::vector<std::string>& words) {
  std::error_code ignored;
  say(describe_hand_over(fs::canonical(runtime, ignored), label));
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
  bool is_barred = false;
  if (has_copy) {
    if (!is_private_copy(copy)) {
      throw Error(
          fmt::format("{0}/{1} must be yours, and writable by nobody else, since it is to be run\n"
                      "  If nobody else can have changed it, run `chmod -R go-w {0}/{1}`.",
                      name, runtime_copy_name));
    }
    if (const auto open = find_way_into_copy(copy)) {
      is_barred = true;
      obstacle = fmt::format(
          "\n  Or move that folder out of {}, where another user could replace its copy of Tocsin.",
          open->string());
    } else if (!is_safe_to_run_in(copy, label)) {
      obstacle =
          "\n  Or move that folder to a path with no `:`, `;` or `$`, and name it so. "
          "The copy of that release in it can then find its libraries.";
    } else {
      obstacle =
          fmt::format("\n  The copy of it in {}/{} cannot be run: {}.", name, runtime_copy_name,
                      execute(copy, label, vouching_for_libraries(command, copy, label)));
    }
  }
  // The path that is checked is the one that is run, so it must have no link.
  std::error_code ignored;
  const fs::path installation = fs::canonical(label.installation, ignored);
  if (label.build != own.build && label.installation.is_absolute() && !installation.empty()) {
    if (const std::optional<fs::path> open = find_way_into_installation(installation)) {
      obstacle +=
          "\n  What is there is not run, since another user can change " + open->string() + ".";
    } else if (is_installed(label, installation)) {
      obstacle +=
          "\n  It is there, but cannot be run: " + execute(installation, label, command) + ".";
    }
  }
  if (!label.has_own_formats() || is_barred)
    throw Error(describe_other_release(name, label) + obstacle);
}

std::string describe_other_release(const std::string& name, const RuntimeLabel& label) {
  return fmt::format(
      "the run in the --checkpoint-dir {} was begun by Tocsin {}, and only that release can go on "
      "with it\n  Install it{}, and give this command to its mpiexec. Nothing has been changed.",
      name, label.release,
      label.installation.empty() ? "" : " in " + label.installation.string() + ", where it was");
}

}  // namespace tocsin::launch
