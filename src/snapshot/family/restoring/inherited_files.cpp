#include "snapshot/family/restoring/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/inherited_description.hpp"
#include "base/time.hpp"
#include "snapshot/family/exchange.hpp"
#include "snapshot/family/restoring/deferred_filter.hpp"
#include "snapshot/image/exempt_paths.hpp"
#include "snapshot/image/offset_use.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_descriptors.hpp"
#include "snapshot/image/restore_locks.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::snapshot::family {
namespace {

using board::CheckpointMessage;
using image::OpenFile;
using image::Parting;

bool is_unlinked(const OpenFile& file) { return file.kind == OpenFile::Kind::unlinked; }

int inherited_number(const OpenFile& file) {
  return is_unlinked(file) ? static_cast<int>(file.owner) : static_cast<int>(file.other);
}

// Standard input is one rank's own.
bool was_inherited(const image::Description& image, const OpenFile& file) {
  if (is_unlinked(file)) return inherited_number(file) > STDERR_FILENO;
  return file.kind == OpenFile::Kind::named && file.other > STDERR_FILENO &&
         (file.status_flags & O_PATH) == 0 && image::is_heir(image, file);
}

bool has_inherited(const std::string& path, int number) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 &&
         image::start.inherited_as({status.st_dev, status.st_ino}, number) == number;
}

bool holds_lock(int descriptor) {
  image::LineReader lines(image::ShortText("/proc/self/fdinfo/{}", descriptor).c_str());
  while (const auto line = lines.next()) {
    if (line->starts_with("lock:")) return true;
  }
  return false;
}

// Two kernels cannot share an offset. If the job has not used it so far, it may go on until it
// does.
bool is_parted(const CheckpointMessage& order, const std::string& path, const OpenFile& file) {
  const bool only_appends = (file.status_flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  const bool is_only_locked = file.locks.size > 0 && file.position == 0;
  struct stat status {};
  return order.is_parted && !only_appends && !is_only_locked && !image::is_ignored(path) &&
         !image::is_system_file(path) &&
         (is_unlinked(file) || (::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode)));
}

Parting parting_of(const CheckpointMessage& order, const std::string& path, const OpenFile& file) {
  if (is_parted(order, path, file)) return Parting::from_ranks;
  const bool is_replaced =
      !is_unlinked(file) && file.other < 16 && (order.replaced_outputs >> file.other & 1) != 0;
  return is_replaced && !image::is_ignored(path) &&
                 !has_inherited(path, static_cast<int>(file.other))
             ? Parting::from_caller
             : Parting::none;
}

// The numbers under which a process has the description of `original`.
std::vector<int> numbers_of(const image::Description& image, const OpenFile& original) {
  std::vector<int> numbers{original.number};
  for (const OpenFile& file : image.open_files) {
    if (file.kind == OpenFile::Kind::duplicate && std::ranges::count(numbers, file.other) > 0)
      numbers.push_back(file.number);
  }
  return numbers;
}

// Either message may find too many descriptors in flight.
int trade(const board::CheckpointChannel& agent, const std::string& key, int offered) {
  const auto offer = CheckpointMessage::with_text(CheckpointMessage::Kind::offer_file, key);
  for (;; std::this_thread::sleep_for(10ms)) {
    if (!agent.send(offer, std::array{offered})) continue;
    auto answer = agent.receive();
    if (!answer) throw Error("its agent has gone");
    if (answer->descriptors[0]) return answer->descriptors[0].release();
  }
}

// So that the next image says so too.
void count_as_inherited(int descriptor, int number) {
  struct stat status {};
  ::fstat(descriptor, &status);
  const auto exchange = std::make_unique<Exchange>();
  exchange->briefing.endowment.descriptors.add({number, {status.st_dev, status.st_ino}});
  exchange->ask(Exchange::Kind::inherited);
}

}  // namespace

void InheritedFiles::check_can_share(const image::Description& image,
                                     const CheckpointMessage& order) {
  for (const OpenFile& file : image.open_files) {
    if (!was_inherited(image, file) || file.last_use == image::never_used) continue;
    const std::string path = image.text(file.path);
    if (const Parting parting = parting_of(order, path, file); parting != Parting::none)
      throw Error(image::explain_parted_offset(path, parting));
  }
}

InheritedFiles::InheritedFiles(std::vector<image::Description>& images,
                               const CheckpointMessage& order)
    : images_(images) {
  for (image::Start::Inherited& inherited : image::start.descriptors)
    inherited.has_heir = order.has_moved && inherited.number > STDERR_FILENO;
  for (std::uint32_t member = 0; member < images.size(); ++member) {
    image::Description& image = images[member];
    check_can_share(image, order);
    for (OpenFile& file : image.open_files) {
      if (!was_inherited(image, file)) continue;
      const int number = inherited_number(file);
      const bool agent_has_it = !is_unlinked(file) && has_inherited(image.text(file.path), number);
      const Parting parting = parting_of(order, image.text(file.path), file);
      for (const int copy : numbers_of(image, file)) {
        if (!agent_has_it || copy != number) copies_.insert(copy);
      }
      if (agent_has_it && !order.has_moved && image::has_access_for(number, file)) {
        image::announce_restored_offset(number, file.last_use, parting);
        continue;
      }
      const image::Slice locks = std::exchange(file.locks, {});
      // After `flock FILE mpiexec`, this host's own lock stands in for the old one's.
      files_.push_back(
          {member, file, agent_has_it && holds_lock(number) ? image::Slice{} : locks, parting});
    }
  }
}

void InheritedFiles::share(int shard, const board::CheckpointChannel& agent,
                           std::vector<OpenedFile>& opened) const {
  for (const File& each : files_) {
    const image::Description& image = images_[each.member];
    OpenFile file = each.saved;
    const std::string path = image.text(file.path);
    const int number = inherited_number(file);
    const auto known = std::ranges::find_if(opened, [&](const OpenedFile& other) {
      return other.member == each.member && other.number == file.number;
    });
    const int own =
        known != opened.end()
            ? known->descriptor
            : image::DescriptorTable(image, shard).open_one(*image.find_open_file(file.number));
    if (known == opened.end()) opened.push_back({each.member, file.number, own});
    const int access = file.status_flags & O_ACCMODE;
    const Descriptor shared(
        trade(agent, fmt::format("{} {} {} {}", number, access, file.position, path), own));
    checked(::dup3(shared.get(), own, O_CLOEXEC), fmt::format("share {} again", path));
    mark_as_inherited(own);
    file.locks = each.locks;
    image::take_locks(image, file, own);
    count_as_inherited(own, number);
    image::announce_restored_offset(own, file.last_use, each.parting);
  }
}

void InheritedFiles::trap_copies() const {
  if (copies_.empty()) return;
  std::vector<sock_filter> code =
      image::descriptor_filter(std::vector(copies_.begin(), copies_.end()));
  install_filter(code);
}

}  // namespace tocsin::snapshot::family
