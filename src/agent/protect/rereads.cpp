#include "agent/protect/rereads.hpp"

#include "agent/messages.hpp"
#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

using snapshot::files::Input;
using snapshot::files::Reread;

// A flood takes far less, even while it waits for a node that pauses.
constexpr Duration survey_patience = 5s;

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

protocol::AnnouncementKey key_of(const auto& subject) {
  return {static_cast<std::uint8_t>(Topic::reread), checksum(wire::encode(subject))};
}

}  // namespace

void Rereads::spread(const Reread& reread) {
  const auto* input = std::get_if<Input>(&reread.subject);
  if (input == nullptr) {
    keep_survey(reread);
    return on_neighbors_changed();
  }
  context_.node.announce({key_of(input->path),
                          wire::encode(Notice{big_endian(~generation_), big_endian(~reread.version),
                                              !input->is_live, reread})});
}

void Rereads::keep_survey(const Reread& survey) {
  surveys_[survey.host] = survey;
  if (awaited_.erase(survey.host) > 0 && awaited_.empty()) end_wait();
}

void Rereads::on_neighbors_changed() {
  const auto own = surveys_.find(context_.settings.self);
  for (const NodeId neighbor : context_.node.neighbors()) {
    if (own != surveys_.end() && keepers_.insert(neighbor).second)
      context_.node.send(neighbor, wire::encode(AgentMessage(own->second)));
  }
}

// All keepers make the same announcement, which costs only one flood.
void Rereads::flood_survey_of(NodeId host) const {
  if (const auto kept = surveys_.find(host); kept != surveys_.end())
    context_.node.announce({key_of(host), wire::encode(Notice{.reread = kept->second})});
}

// A logical node has the id of the host on which it began. A checkpoint has a survey of its own.
void Rereads::await_surveys(const protocol::Plan& plan, std::function<void()> done) {
  const NodeId self = context_.settings.self;
  on_surveys_ = std::move(done);
  if (plan.version != 0) return end_wait();
  awaited_.clear();
  for (const protocol::Placement::Block& block : plan.placement.blocks()) {
    if (block.host != block.node) flood_survey_of(block.node);
    if (block.host == self && !surveys_.contains(block.node)) awaited_.insert(block.node);
  }
  if (awaited_.empty() || !surveys_.contains(self)) return end_wait();
  patience_.start(survey_patience);
}

void Rereads::end_wait() {
  patience_.stop();
  awaited_.clear();
  std::exchange(on_surveys_, nullptr)();
}

void Rereads::on_announced(const protocol::Announcement& announcement) {
  const auto notice = wire::decode<Notice>(announcement.payload);
  if (!notice) return;
  const auto* input = std::get_if<Input>(&notice->reread.subject);
  if (input == nullptr) {
    keep_survey(notice->reread);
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
