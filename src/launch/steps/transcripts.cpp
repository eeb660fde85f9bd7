#include "launch/steps/transcripts.hpp"

#include <cstring>

#include "agent/protect/stamps.hpp"

namespace tocsin::launch {
namespace {

// Release 0.4.0-rc marked no cuts. Its names go on with NODE-of-COUNT.
constexpr std::string_view old_prefix = ".tocsin-printed.";
struct OldHeader {
  std::int64_t time_ns = 0;
  std::int32_t stream = 0;
  std::uint32_t size = 0;
};

std::uint64_t generation_of(std::uint64_t stamp) { return stamp / agent::stamps_per_generation; }

bool is_own_node(std::uint64_t node, const RunOptions& options) {
  return !options.host_index || node / options.local_nodes == *options.host_index;
}

// A crash may have cut the last piece short. No checkpoint had followed that one.
template <typename Header>
void for_each_piece(std::string_view rest, const auto& take) {
  for (Header header; rest.size() > sizeof header;) {
    const std::int64_t earliest = header.time_ns;
    std::memcpy(&header, rest.data(), sizeof header);
    header.time_ns = std::max(header.time_ns, earliest);
    const std::string_view text = rest.substr(sizeof header, header.size);
    if (text.empty() || text.size() < header.size) return;
    take(header, text);
    rest.remove_prefix(sizeof header + text.size());
  }
}

}  // namespace

Transcripts::Transcripts(const OwnFolder& folder, const RunOptions& options,
                         std::optional<std::uint64_t> stamp) {
  std::vector<Piece> starts;
  for (const std::string& name : folder.names(agent::transcript_prefix)) {
    const std::uint64_t node = std::strtoull(&name[agent::transcript_prefix.size()], nullptr, 10);
    const std::string_view text =
        files_.emplace_back(folder.read(name).value_or(MappedText())).text();
    if (!text.starts_with(agent::transcript_magic)) continue;
    for_each_piece<agent::PieceHeader>(text.substr(agent::transcript_magic.size()),
                                       [&](const auto& header, auto piece) {
                                         if (header.stream == 0) starts.push_back({header, piece});
                                         if (header.stream != 0 && is_own_node(node, options))
                                           pieces_.push_back({header, piece});
                                       });
  }
  if (files_.empty() && stamp != 0) {
    read_old(folder, options);
  } else {
    drop_void(starts, stamp, options.host_index ? 0 : options.job.rank_count);
  }
  std::ranges::stable_sort(pieces_, {}, [](const Piece& piece) {
    return std::pair(piece.header.stamp, piece.header.time_ns);
  });
}

void Transcripts::read_old(const OwnFolder& folder, const RunOptions& options) {
  std::map<unsigned long, std::set<std::uint32_t>> nodes_by_count;
  for (const std::string& name : folder.names(old_prefix)) {
    char* rest = nullptr;
    const auto node = static_cast<std::uint32_t>(std::strtoul(&name[old_prefix.size()], &rest, 10));
    if (!std::string_view(rest).starts_with("-of-") || !is_own_node(node, options)) continue;
    nodes_by_count[std::strtoul(rest + 4, nullptr, 10)].insert(node);
    for_each_piece<OldHeader>(
        files_.emplace_back(folder.read(name).value_or(MappedText())).text(),
        [&](const OldHeader& old, std::string_view text) {
          pieces_.push_back({{.time_ns = old.time_ns, .writer = node, .stream = old.stream}, text});
        });
  }
  const auto is_whole = [](const auto& job) { return job.second.size() >= job.first; };
  are_whole_ = options.host_index || std::ranges::any_of(nodes_by_count, is_whole);
}

void Transcripts::drop_void(const std::vector<Piece>& starts, std::optional<std::uint64_t> stamp,
                            std::uint64_t rank_count) {
  std::map<std::uint64_t, agent::GenerationStart> generations;
  for (const auto& [header, text] : starts) {
    agent::GenerationStart start;
    std::memcpy(&start, text.data(), std::min(sizeof start, text.size()));
    agent::GenerationStart& all = generations[generation_of(header.stamp)];
    all = {start.restored, all.rank_count + start.rank_count};
  }
  // For each generation that counts, the stamp from which on its output is void.
  std::map<std::uint64_t, std::uint64_t> ends;
  const std::uint64_t last = generations.empty() ? 1 : generations.rbegin()->first;
  for (std::uint64_t end = stamp.value_or((last + 1) * agent::stamps_per_generation - 1);
       end != 0 && ends.emplace(generation_of(end), end).second;) {
    const auto found = generations.find(generation_of(end));
    are_whole_ &= found != generations.end() && found->second.rank_count >= rank_count;
    end = found != generations.end() ? found->second.restored : 0;
  }
  std::erase_if(pieces_, [&](const Piece& piece) {
    const auto end = ends.find(generation_of(piece.header.stamp));
    return end == ends.end() || piece.header.stamp >= end->second;
  });
}

// As a LineSink does, this ends a line that another writer has left unfinished.
void Transcripts::print(Sources sources, const std::function<void(std::string_view)>& sink) const {
  const Piece* last = nullptr;
  for (const Piece& piece : pieces_) {
    if ((sources >> (piece.header.stream & 3) & 1) == 0) continue;
    if (last != nullptr && last->text.back() != '\n' &&
        (last->header.writer != piece.header.writer || last->header.stream != piece.header.stream))
      sink("\n");
    sink(piece.text);
    last = &piece;
  }
}

void Transcripts::remove_all(const OwnFolder& folder) {
  for (const std::string_view prefix : {agent::transcript_prefix, old_prefix}) {
    for (const std::string& name : folder.names(prefix)) ::unlinkat(folder.get(), name.c_str(), 0);
  }
}

}  // namespace tocsin::launch
