#include "snapshot/files/recording/exemptions.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "snapshot/image/exempt_paths.hpp"

namespace tocsin::snapshot::files {
namespace {

// Programs renew these by themselves, and the job's results do not depend on the edition.
bool is_cache_or_credential(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return is_in_cache(path) || path.find("/.git/") != path.npos ||
         path.find("/.tocsin") != path.npos || name.starts_with("krb5cc_") ||
         name.starts_with("x509up_");
}

}  // namespace

Exemptions::Exemptions(const Journals& journals, const Settings& settings) : journals_(journals) {
  std::ranges::transform(settings.same, std::back_inserter(vouched_for_), resolve_path);
  if (!settings.checkpoint_folder.empty())
    checkpoint_folder_ = resolve_path(settings.checkpoint_folder);
  const std::string working_folder = resolve_path(".");
  for (const char* place :
       std::to_array<const char*>({std::getenv("TMPDIR"), "/tmp", "/dev/shm"})) {
    if (place == nullptr || *place != '/') continue;
    const std::string real = resolve_path(place);
    if (is_at_or_under(parent_of(working_folder), real)) above_working_folder_.push_back(real);
    if (settings.durable && !is_at_or_under(working_folder, real)) cleaned_.push_back(real);
  }
  folders_of_run_ = {working_folder, checkpoint_folder_};
  if (const char* temporary = std::getenv("TMPDIR"))
    folders_of_run_.push_back(resolve_path(temporary));
  if (const char* home = std::getenv("HOME")) hidden_in_home_ = join(resolve_path(home), ".");
  for (const std::string& path : settings.own.paths) of_this_run_.insert(resolve_path(path));
  if (!settings.own.output_folder.empty())
    output_stem_ = join(resolve_path(settings.own.output_folder), "node-");
  for (const char* variable : {"COBALT_NODEFILE", "LSB_DJOB_HOSTFILE", "LSB_DJOB_RANKFILE",
                               "OAR_NODEFILE", "PBS_NODEFILE", "PE_HOSTFILE", "SLURM_HOSTFILE"}) {
    if (const char* path = std::getenv(variable)) of_this_run_.insert(resolve_path(path));
  }
}

// The system's folders lie on the way to many a user's file, so only links and the end count.
bool Exemptions::covers_any(const std::vector<std::string>& passed) const {
  return std::ranges::any_of(passed, [&](const std::string& entry) {
    return (entry == passed.back() || read_link(entry)) && covers(entry);
  });
}

bool Exemptions::is_vouched_for(const std::string& path) const {
  return std::ranges::any_of(vouched_for_,
                             [&](const std::string& place) { return is_at_or_under(path, place); });
}

bool Exemptions::is_of_this_run(const std::string& path) const {
  return of_this_run_.contains(path) || (!output_stem_.empty() && path.starts_with(output_stem_) &&
                                         (path.ends_with(".out") || path.ends_with(".err")));
}

bool Exemptions::covers(const std::string& path) const {
  return is_vouched_for(path) || journals_.is_ignored(path) || is_no_data(path);
}

bool Exemptions::is_only_waived(const std::string& path) const {
  return (is_vouched_for(path) || journals_.is_ignored_by_flag(path)) &&
         !is_kernel_interface(path) && !is_no_data(path);
}

bool Exemptions::is_no_data(const std::string& path) const {
  return is_cache_or_credential(path) || is_of_this_run(path) ||
         (!hidden_in_home_.empty() && path.starts_with(hidden_in_home_)) ||
         image::is_system_file(path);
}

bool Exemptions::covers_software(const std::string& path) const {
  return is_vouched_for(path) || journals_.is_ignored(path);
}

// The slash is for a folder such as __pycache__, all of whose entries are exempt.
bool Exemptions::covers_folder(const std::string& path) const {
  return path == checkpoint_folder_ || covers(path + '/');
}

bool Exemptions::may_be_carried(const std::string& path) const {
  return !is_vouched_for(path) && !is_of_this_run(path) && !image::is_system_file(path);
}

bool Exemptions::may_be_cleaned(const std::string& path) const {
  return std::ranges::any_of(cleaned_,
                             [&](const std::string& place) { return is_at_or_under(path, place); });
}

bool Exemptions::holds_working_folders(const std::string& folder) const {
  return std::ranges::count(above_working_folder_, folder) > 0;
}

bool Exemptions::is_needed_by_run(const std::string& path) const {
  return (!checkpoint_folder_.empty() && is_at_or_under(path, checkpoint_folder_)) ||
         std::ranges::any_of(folders_of_run_, [&](const std::string& folder) {
           return is_at_or_under(folder, path);
         });
}

bool is_in_cache(std::string_view path) {
  return path.find("/__pycache__/") != path.npos || path.find("/.cache/") != path.npos ||
         path.find("/hsperfdata_") != path.npos;
}

bool is_in_python(const std::string& path) {
  return path.find("/lib/python") != path.npos || path.find("/lib64/python") != path.npos;
}

bool is_roots(const std::string& path) {
  const std::optional<Status> status = cached_status_of(path);
  return status && status->attributes.owner == 0 && ::geteuid() != 0;
}

bool is_installed(const std::string& path) { return is_roots(path) || is_in_python(path); }

std::string source_of_bytecode(const std::string& path) {
  const std::string folder = parent_of(path);
  if (!path.ends_with(".pyc") || !folder.ends_with("/__pycache__")) return "";
  const std::string name = path.substr(folder.size() + 1);
  return join(parent_of(folder), name.substr(0, name.find('.')) + ".py");
}

}  // namespace tocsin::snapshot::files
