#include "snapshot/family/restoring/inherited_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/inherited_description.hpp"
#include "base/time.hpp"
#include "snapshot/family/exchange.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/restore_descriptors.hpp"
#include "snapshot/image/restore_locks.hpp"
#include "snapshot/image/start.hpp"

namespace tocsin::snapshot::family {
namespace {

using board::CheckpointMessage;
using image::OpenFile;

// Standard input is one rank's own.
bool was_inherited(const image::Description& image, const OpenFile& file) {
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

// Two kernels cannot share an offset, and nothing tells which of the ranks are going to use it.
void refuse_if_offset_matters(const std::string& path, const OpenFile& file) {
  const bool only_appends = (file.status_flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  const bool is_only_locked = file.details.size > 0 && file.position == 0;
  struct stat status {};
  if (only_appends || is_only_locked || image::is_ignored(path) || image::is_system_file(path) ||
      ::stat(path.c_str(), &status) < 0 || !S_ISREG(status.st_mode))
    return;
  throw Error(fmt::format(
      "it shares an offset in {} with ranks that are on another machine now; name it with "
      "--protect-ignore, or start afresh and do not pass it to mpiexec as a descriptor",
      path));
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
  Exchange exchange;
  exchange.briefing.endowment.descriptors.add({number, {status.st_dev, status.st_ino}});
  exchange.ask(Exchange::Kind::inherited);
}

}  // namespace

void InheritedFiles::check_can_share(const image::Description& image,
                                     const CheckpointMessage& order) {
  for (const OpenFile& file : image.open_files) {
    if (order.is_parted && was_inherited(image, file))
      refuse_if_offset_matters(image.text(file.path), file);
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
      const auto number = static_cast<int>(file.other);
      const bool agent_has_it = has_inherited(image.text(file.path), number);
      if (agent_has_it && !order.has_moved && image::has_access_for(number, file)) continue;
      const image::Slice locks = std::exchange(file.details, {});
      // After `flock FILE mpiexec`, this host's own lock stands in for the old one's.
      files_.push_back({member, file, agent_has_it && holds_lock(number) ? image::Slice{} : locks});
    }
  }
}

void InheritedFiles::share(int shard, const board::CheckpointChannel& agent,
                           std::vector<OpenedFile>& opened) const {
  for (const File& each : files_) {
    const image::Description& image = images_[each.member];
    OpenFile file = each.saved;
    const std::string path = image.text(file.path);
    const auto number = static_cast<int>(file.other);
    const auto known = std::ranges::find_if(opened, [&](const OpenedFile& other) {
      return other.member == each.member && other.number == file.number;
    });
    const int own = known != opened.end() ? known->descriptor
                                          : image::DescriptorTable(image, shard).open_one(file);
    if (known == opened.end()) opened.push_back({each.member, file.number, own});
    const int access = file.status_flags & O_ACCMODE;
    const Descriptor shared(
        trade(agent, fmt::format("{} {} {} {}", number, access, file.position, path), own));
    checked(::dup3(shared.get(), own, O_CLOEXEC), fmt::format("share {} again", path));
    mark_as_inherited(own);
    file.details = each.locks;
    image::take_locks(image, file, own);
    count_as_inherited(own, number);
  }
}

}  // namespace tocsin::snapshot::family
