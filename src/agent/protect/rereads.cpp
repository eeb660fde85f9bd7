#include "agent/protect/rereads.hpp"

#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

using snapshot::files::Input;
using snapshot::files::Reread;

// The first three decide which of several wins.
struct Notice {
  BigEndian generations_left{};
  BigEndian versions_left{};
  bool is_unchanged = false;
  Reread reread;

  static auto fields(auto& self) {
    return std::tie(self.generations_left, self.versions_left, self.is_unchanged, self.reread);
  }
};

}  // namespace

void Rereads::announce(const Reread& reread) const {
  const auto* input = std::get_if<Input>(&reread.subject);
  const Bytes subject = input != nullptr ? wire::encode(input->path) : wire::encode(reread.host);
  context_.node.announce({{static_cast<std::uint8_t>(Topic::reread), checksum(subject)},
                          wire::encode(Notice{big_endian(~generation_), big_endian(~reread.version),
                                              input != nullptr && !input->is_live, reread})});
}

void Rereads::on_announced(const protocol::Announcement& announcement) {
  const auto notice = wire::decode<Notice>(announcement.payload);
  if (!notice) return;
  const auto* input = std::get_if<Input>(&notice->reread.subject);
  if (input == nullptr) {
    surveys_[notice->reread.host] = notice->reread;
  } else if (notice->generations_left == big_endian(~generation_)) {
    by_path_[input->path] = notice->reread;
  }
}

std::vector<Reread> Rereads::take(std::uint64_t generation) {
  generation_ = generation;
  std::vector<Reread> all;
  for (auto& [path, reread] : std::exchange(by_path_, {})) all.push_back(std::move(reread));
  for (const auto& [host, survey] : surveys_) all.push_back(survey);
  return all;
}

}  // namespace tocsin::agent
