#include "agent/code/rank_programs.hpp"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <vector>

#include "agent/topics.hpp"
#include "base/checksum.hpp"

namespace tocsin::agent {
namespace {

// How long the ranks of a host that have reached MPI_Init wait for the rest, to share an
// announcement with them.
constexpr Duration settling_time = 250ms;

struct RankProgram {
  std::uint32_t rank = 0;
  std::uint64_t key = 0;
  static auto fields(auto& self) { return std::tie(self.rank, self.key); }
};

std::string file_name_of(const std::string& path) { return std::filesystem::path(path).filename(); }

}  // namespace

RankPrograms::Key RankPrograms::key_of(const board::CodeFile& executable) {
  if (executable.checksum != 0) return executable.checksum;
  return checksum(std::as_bytes(std::span(executable.build_id))) | 1;
}

RankPrograms::RankPrograms(const AgentContext& context)
    : context_(context), timer_(context.loop, [this] { announce_if_unusual(); }) {}

void RankPrograms::on_first_executable(const board::CodeFile& executable) {
  const std::string name = file_name_of(executable.path);
  const auto is_run_by = [&](const std::vector<std::string>& command) {
    return name == file_name_of(command.front());
  };
  is_command_run_itself_ |=
      is_run_by(context_.settings.command) ||
      std::ranges::any_of(context_.settings.app_contexts, is_run_by, &AppContext::command);
  executables_.insert(key_of(executable));
  if (executables_by_name_[name].insert(key_of(executable)).second) announce_soon();
}

std::optional<RankPrograms::Key> RankPrograms::named_in_command_of(std::uint32_t rank) const {
  const std::vector<AppContext>& contexts = context_.settings.app_contexts;
  if (contexts.empty()) return std::nullopt;
  const auto named =
      executables_by_name_.find(file_name_of(contexts[appnum_of(rank, contexts)].command.front()));
  if (named == executables_by_name_.end() || named->second.size() > 1) return std::nullopt;
  return *named->second.begin();
}

void RankPrograms::on_started(std::uint32_t rank, const board::CodeFile& executable) {
  if (recorded_for(rank) != not_started) return;
  own_[rank] = key_of(executable);
  // A rank that is said not to have started may be replaced by any program, so that is put right at
  // once.
  if (announced_.contains(rank)) return timer_.start(Duration::zero());
  announce_soon();
}

void RankPrograms::announce_soon() {
  if (std::ranges::count(own_ | std::views::values, not_started) == 0)
    return timer_.start(Duration::zero());
  if (!timer_.running()) timer_.start(settling_time);
}

void RankPrograms::announce_if_unusual() {
  std::vector<RankProgram> news;
  bool is_unusual = false;
  for (const auto& [rank, key] : own_) {
    const auto known = announced_.find(rank);
    const bool is_announced = known != announced_.end();
    if (is_announced && (known->second != not_started || key == not_started)) continue;
    const bool is_guessed = key == not_started
                                ? is_command_run_itself_
                                : executables_.size() == 1 || named_in_command_of(rank) == key;
    is_unusual |= is_announced || !is_guessed;
    news.push_back({rank, key});
  }
  if (!is_unusual) return;
  for (const auto& [rank, key] : news) announced_[rank] = key;
  Bytes payload = wire::encode(news);
  context_.node.announce(
      {{static_cast<std::uint8_t>(Topic::rank_programs), checksum(payload)}, std::move(payload)});
}

void RankPrograms::on_announced(const protocol::Announcement& announcement) {
  const auto news = wire::decode<std::vector<RankProgram>>(announcement.payload);
  if (!news) return;
  for (const auto& [rank, key] : *news) {
    if (Key& known = announced_[rank]; known == not_started) known = key;
  }
}

std::optional<RankPrograms::Key> RankPrograms::of(std::uint32_t rank) const {
  if (const std::optional<Key> key = recorded_for(rank)) return key;
  if (executables_.empty() || is_command_run_itself_) return named_in_command_of(rank);
  return executables_.size() == 1 ? *executables_.begin() : unknown;
}

std::optional<RankPrograms::Key> RankPrograms::recorded_for(std::uint32_t rank) const {
  std::optional<Key> key;
  for (const auto* programs : {&own_, &announced_}) {
    const auto found = programs->find(rank);
    if (found != programs->end() && key.value_or(not_started) == not_started) key = found->second;
  }
  return key;
}

}  // namespace tocsin::agent
