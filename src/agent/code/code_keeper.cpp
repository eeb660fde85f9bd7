#include "agent/code/code_keeper.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sendfile.h>

#include <filesystem>
#include <set>

#include "base/build_id.hpp"
#include "base/error.hpp"
#include "snapshot/family/manifest.hpp"
#include "snapshot/image/description.hpp"
#include "snapshot/image/kept_code.hpp"
#include "store/files.hpp"

namespace tocsin::agent {
namespace {

namespace fs = std::filesystem;
using image::FileEdition;
using Task = store::DiskThread::Context;

// The copies may take this share of the room that is left on their disk, as the runtime's may.
constexpr std::uint64_t room_divisor = 16;
constexpr std::uint64_t portion_size = 4 << 20;

struct Original {
  std::string path;
  FileEdition code;
};
// By size and checksum. So if room is short, the largest files are left out.
using Originals = std::map<std::pair<std::uint64_t, std::uint64_t>, Original>;

void add(Originals& originals, const std::string& path, const FileEdition& code) {
  if (code.checksum != 0) originals.try_emplace({code.size, code.checksum}, Original{path, code});
}

void add_code_of(int shard, Originals& originals) try {
  for (const snapshot::family::Member& member : snapshot::family::Manifest::read(shard).members) {
    if (member.wait_status) continue;
    const image::Description image = image::Description::read_mapped_files(shard, member.offset);
    for (const image::MappedFile& file : image.mapped_files)
      add(originals, image.text(file.path), file.code);
  }
} catch (const Error&) {
  // The store finds out what is wrong with this image.
}

std::string name_of(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

Descriptor open_to_read(const fs::path& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

class CodeKeeper::Copier {
 public:
  Copier(const fs::path& checkpoint_folder, JobId job)
      : top_(checkpoint_folder),
        folder_(top_ / image::kept_code_name),
        job_('.' + name_of(job) + '.') {}

  // Returns a file for which there is no room, if that is news. A draft is named after the view,
  // so that another node takes over from one that is lost in the midst of a copy.
  std::string keep(Originals originals, const std::map<std::string, std::uint64_t>& loaded,
                   std::uint32_t view, const Task& task) {
    if (is_called_off(task)) return "";
    ::mkdir(folder_.c_str(), S_IRWXU);
    if (!std::exchange(has_begun_, true) && make("checked" + job_)) remove_unsound(task);
    for (const auto& [path, checksum] : loaded) {
      if (is_called_off(task) || !examined_.insert(path).second) continue;
      const Descriptor file = open_to_read(path);
      const std::optional<FileEdition> code = FileEdition::of_code(file.get());
      if (code && checksum_of_code(file.get()) == checksum) add(of_job_, path, *code);
      task.note_progress();
    }
    originals.insert(of_job_.begin(), of_job_.end());

    const std::vector<std::string> names = store::names_in(open_to_read(folder_).get());
    const std::set<std::string> present(names.begin(), names.end());
    std::error_code ignored;
    std::uint64_t room = fs::space(folder_, ignored).available / room_divisor;
    for (const auto& [key, original] : originals) {
      const std::string name = image::name_of_copy(original.code);
      const bool is_present = present.contains(name);
      if (!is_present && (is_of_runtime(original) || is_called_off(task))) continue;
      if (!is_present && (original.code.size > room || present.contains("full" + job_) ||
                          !copy(original, name, fmt::format("{}{}{}", name, job_, view), task)))
        return make("full" + job_) ? original.path : "";
      room -= std::min(room, original.code.size);
    }
    return "";
  }

 private:
  // Only one of the nodes that share the folder succeeds.
  Descriptor make(const std::string& name) const {
    return Descriptor(
        ::open((folder_ / name).c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRWXU));
  }

  [[nodiscard]] bool is_called_off(const Task& task) const {
    return task.stop_requested() && ::access((top_ / stopped_mark).c_str(), F_OK) != 0;
  }

  // The folder has Tocsin's own libraries already (launch/upgrades/runtime.hpp).
  [[nodiscard]] bool is_of_runtime(const Original& original) const {
    const std::size_t inside = original.path.rfind("/lib/");
    std::error_code ignored;
    return inside != std::string::npos &&
           fs::file_size(top_ / runtime_copy_name / original.path.substr(inside + 1), ignored) ==
               original.code.size;
  }

  // Removes the drafts and marks of earlier jobs, and damaged copies, which are then made again.
  void remove_unsound(const Task& task) const {
    for (const std::string& name : store::names_in(open_to_read(folder_).get())) {
      if (name.find(job_) != name.npos || task.stop_requested()) continue;
      const Descriptor file = open_to_read(folder_ / name);
      if (!file) continue;
      const std::optional<FileEdition> code =
          FileEdition::of_code(file.get(), /*may_be_data=*/true);
      if (code && code->checksum != 0 && image::name_of_copy(*code) != name)
        ::unlink((folder_ / name).c_str());
      task.note_progress();
    }
  }

  // Returns false if the disk, or a quota, has no room for it.
  bool copy(const Original& original, const std::string& name, const std::string& draft_name,
            const Task& task) const {
    const Descriptor source = open_to_read(original.path);
    const bool is_there = original.code.compare(source.get()) == FileEdition::Verdict::same;
    const Descriptor draft = is_there ? make(draft_name) : Descriptor();
    if (!draft) return true;
    // Another node may have finished since the folder was listed.
    bool goes_on = !open_to_read(folder_ / name);
    for (off_t done = 0; goes_on && std::cmp_less(done, original.code.size);) {
      goes_on = !is_called_off(task) &&
                ::sendfile(draft.get(), source.get(), &done, portion_size) > 0 &&
                ::fdatasync(draft.get()) == 0;
      task.note_progress();
    }
    const bool is_full = !goes_on && (errno == ENOSPC || errno == EDQUOT || errno == EFBIG);
    // The original may have been written to meanwhile.
    const bool is_kept = goes_on &&
                         original.code.compare(draft.get()) == FileEdition::Verdict::same &&
                         ::rename((folder_ / draft_name).c_str(), (folder_ / name).c_str()) == 0;
    is_kept ? ::fsync(open_to_read(folder_).get()) : ::unlink((folder_ / draft_name).c_str());
    return !is_full;
  }

  fs::path top_;
  fs::path folder_;
  std::string job_;  // A part of the name of each draft and mark.
  bool has_begun_ = false;
  std::set<std::string> examined_;  // The paths of `CodeKeeper::loaded_` so far.
  Originals of_job_;                // Those of them that this host has as they were loaded.
};

CodeKeeper::CodeKeeper(const AgentContext& context) : context_(context) {
  if (!has_checkpoint_folder(context.settings) || !are_copies_wanted()) return;
  copier_ =
      std::make_shared<Copier>(context.settings.protect->checked_folder, context.settings.job);
  copying_.emplace(context.loop, "copy-code");
  reading_.emplace(context.loop, "list-code");
}

void CodeKeeper::on_loaded(const board::CodeFile& file) {
  using enum board::CodeFile::Kind;
  if (is_on() && file.kind != script && file.kind != generated) loaded_[file.path] = file.checksum;
}

void CodeKeeper::keep_code_of(std::vector<Descriptor> shards, std::function<void()> on_read) {
  const auto on_no_room = [this](const std::string& path) {
    context_.print(fmt::format(
        "{} has too little room for a copy of {}, so the run can be resumed only while that file "
        "and any larger library stay as they are",
        context_.settings.protect->folder, path));
  };
  const auto on_listed = [=, this, on_read = std::move(on_read)](const Originals& originals) {
    copying_->cancel(last_copy_);
    last_copy_ = copying_->submit(
        "copy the job's code", [originals, on_no_room, copier = copier_, loaded = loaded_,
                                view = context_.node.view()](const Task& task) {
          try {
            const std::string left_out = copier->keep(originals, loaded, view, task);
            if (!left_out.empty()) task.post(std::bind_front(on_no_room, left_out));
          } catch (const Error&) {
            // If the disk has failed, the flush says so. The next checkpoint tries again.
          }
        });
    on_read();
  };
  reading_->submit("list the job's code",
                   [on_listed, files = std::make_shared<std::vector<Descriptor>>(
                                   std::move(shards))](const Task& task) {
                     Originals originals;
                     for (const Descriptor& shard : std::exchange(*files, {}))
                       add_code_of(shard.get(), originals);
                     task.post(std::bind_front(on_listed, std::move(originals)));
                   });
}

bool are_copies_wanted() {
  const char* setting = std::getenv("TOCSIN_KEEP_RUNTIME");
  return setting == nullptr || std::string_view(setting) != "0";
}

std::string kept_code_variable(const AgentSettings& settings) {
  const fs::path number = fs::path(settings.protect->checked_folder).filename();
  return image::kept_code_variable(fmt::format("/proc/{}/fd/{}", ::getpid(), number.string()),
                                   name_of(settings.job), settings.protect->same_paths);
}

}  // namespace tocsin::agent
