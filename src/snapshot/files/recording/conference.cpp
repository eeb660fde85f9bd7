#include "snapshot/files/recording/conference.hpp"

namespace tocsin::snapshot::files {
namespace {

// The bytes of a round. All hosts share the first kind, and those that have asked for more the
// second.
constexpr std::size_t bytes_for_all = 256 << 10;
constexpr std::size_t bytes_on_request = 768 << 10;

struct Speech {
  NodeId speaker{};
  std::vector<Conference::Question> questions;
  Bytes text;  // The next part of the speaker's remarks.
  bool has_more = false;

  static auto fields(auto& self) {
    return std::tie(self.speaker, self.questions, self.text, self.has_more);
  }
};

}  // namespace

Bytes Conference::speak() {
  if (unasked_.empty() && unsaid_.empty()) return {};
  std::size_t room = bytes_for_all / host_count_;
  if (with_more_.contains(self_)) room += bytes_on_request / with_more_.size();
  Speech speech{self_};
  // Each host begins at another place, since all may have the same questions.
  auto next = unasked_.lower_bound(UINT64_MAX / host_count_ * (index_of(self_) % host_count_));
  for (; !unasked_.empty() && room >= sizeof(Question); room -= sizeof(Question)) {
    if (next == unasked_.end()) next = unasked_.begin();
    speech.questions.push_back(unasked_.extract(next++).value());
  }
  const ByteView rest = ByteView(unsaid_).subspan(said_size_);
  speech.text.assign(rest.begin(), rest.begin() + std::min(room, rest.size()));
  said_size_ += speech.text.size();
  if (said_size_ == unsaid_.size()) std::tie(unsaid_, said_size_) = std::pair(Bytes(), 0);
  speech.has_more = !unasked_.empty() || !unsaid_.empty();
  return wire::encode(speech);
}

Conference::Heard Conference::hear(const std::vector<Bytes>& speeches) {
  Heard heard;
  with_more_.clear();
  for (const Bytes& encoded : speeches) {
    const Speech speech = wire::decode<Speech>(encoded).value();
    if (speech.has_more) with_more_.insert(speech.speaker);
    heard.questions.insert(speech.questions.begin(), speech.questions.end());
    if (speech.speaker == self_) continue;
    Bytes text = std::exchange(half_remarks_[speech.speaker], {});
    text.insert(text.end(), speech.text.begin(), speech.text.end());
    ByteView rest = text;
    Bytes remark;
    for (wire::Reader reader(text); reader.get(remark); rest = reader.rest())
      heard.remarks.push_back(remark);
    half_remarks_[speech.speaker].assign(rest.begin(), rest.end());
  }
  for (const Question question : heard.questions) unasked_.erase(question);
  return heard;
}

}  // namespace tocsin::snapshot::files
