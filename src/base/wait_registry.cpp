#include "base/wait_registry.hpp"

#include <algorithm>

namespace tocsin {

WaitRegistry::Registration WaitRegistry::add(WaitKind kind, std::string what, Instant began) {
  return insert({kind, std::move(what), began});
}

WaitRegistry::Registration WaitRegistry::add_indirect(WaitKind kind, std::string what) {
  return insert({kind, std::move(what), Clock::now(), true});
}

WaitRegistry::Registration WaitRegistry::insert(Entry entry) {
  const std::lock_guard lock(mutex_);
  records_.emplace(++last_id_, Record{std::move(entry)});
  return {this, Remover{last_id_}};
}

void WaitRegistry::revise(Registration& registration, Entry entry) {
  const std::lock_guard lock(mutex_);
  if (!registration) registration = {this, Remover{++last_id_}};
  const Record listed_again{.state = State::reported};
  records_.try_emplace(registration.get_deleter().id, listed_again).first->second.entry =
      std::move(entry);
}

void WaitRegistry::remove(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  const Record ended = std::move(records_.extract(id).mapped());
  if (ended.state != State::reported) return;
  // Another wait for the same thing takes its place, so that it is not reported a second time.
  const auto same = std::ranges::find_if(
      records_, [&](const auto& other) { return other.second.entry.what == ended.entry.what; });
  if (same != records_.end()) same->second = ended;
}

void WaitRegistry::restart_explained(Instant now) {
  for (const auto& [cause_id, cause] : records_) {
    if (cause.state != State::reported || cause.entry.is_indirect) continue;
    for (auto& [id, record] : records_) {
      if (!record.entry.is_explained_by(cause.entry.kind)) continue;
      record.entry.began = now;
      record.state = State::brief;
    }
  }
}

std::vector<WaitRegistry::Entry> WaitRegistry::take_unreported(Instant now) {
  const std::lock_guard lock(mutex_);
  restart_explained(now);
  std::vector<Entry> entries;
  for (auto& [id, record] : records_) {
    const Duration threshold = long_wait + (record.entry.is_indirect ? indirect_grace : 0s);
    const bool is_long =
        record.entry.kind == WaitKind::rank || now - record.entry.began >= threshold;
    if (record.state != State::brief || !is_long) continue;
    const std::string& what = record.entry.what;
    const bool is_known = std::ranges::any_of(records_, [&](const auto& other) {
      return other.second.state == State::reported && other.second.entry.what == what;
    });
    record.state = is_known ? State::duplicate : State::reported;
    if (!is_known) entries.push_back(record.entry);
  }
  return entries;
}

std::vector<WaitRegistry::Entry> WaitRegistry::reported() const {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries;
  for (const auto& [id, record] : records_) {
    if (record.state == State::reported) entries.push_back(record.entry);
  }
  return entries;
}

}  // namespace tocsin
