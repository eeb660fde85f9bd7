// What a step has printed, less all that rollbacks have made void (agent/output/transcript.hpp).
//
// Say that generation 0 printed a, was cut for checkpoint 1, and printed b. Generation 1 went back
// to checkpoint 1, and printed b and c. The walk begins with the last generation and keeps b and c,
// then follows its checkpoint to generation 0, and keeps what came before that cut, which is a.
#pragma once

#include "agent/output/transcript.hpp"
#include "base/own_folder.hpp"
#include "launch/options.hpp"

namespace tocsin::launch {

// Its members throw Error.
class Transcripts {
 public:
  // Bit N stands for what the ranks have written to descriptor N.
  using Sources = unsigned;

  // As of the checkpoint `stamp`, or else of the run's end. A host that was started by hand gets
  // only its own nodes' output.
  Transcripts(const OwnFolder& folder, const RunOptions& options,
              std::optional<std::uint64_t> stamp);

  // False if some are on disks that this host does not have.
  [[nodiscard]] bool are_whole() const { return are_whole_; }
  // Shows `sink` the output in order, in pieces.
  void print(Sources sources, const std::function<void(std::string_view)>& sink) const;

  static void remove_all(const OwnFolder& folder);

 private:
  struct Piece {
    agent::PieceHeader header;
    std::string_view text;
  };

  void read_old(const OwnFolder& folder, const RunOptions& options);
  void drop_void(const std::vector<Piece>& starts, std::optional<std::uint64_t> stamp,
                 std::uint64_t rank_count);

  std::vector<MappedText> files_;
  std::vector<Piece> pieces_;
  bool are_whole_ = true;
};

}  // namespace tocsin::launch
