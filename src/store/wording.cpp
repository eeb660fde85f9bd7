#include "store/wording.hpp"

namespace tocsin::store {
namespace {

using checkpoints::SearchResult;

std::string describe_parts(const checkpoints::ShardRanges& parts) {
  std::string text;
  for (const auto [first, last] : parts) {
    text += fmt::format("{}{}", text.empty() ? "part " : ",", first);
    if (last != first) text += fmt::format("-{}", last);
  }
  return text.empty() ? "its commit record" : text;
}

}  // namespace

std::string describe_refusal(const SearchResult& result) {
  if (result.has_vanished) {
    return "an earlier job went on from a checkpoint that none of these disks holds. Resume with "
           "the disks that have it. To start over, remove the files .tocsin-branch.* in the folder "
           "on every node";
  }
  if (result.lost && result.given_up == result.lost) {
    return fmt::format(
        "checkpoint {} was given up by a later run, which left none of its own on these disks. To "
        "start over, remove the folder on every node; to go on from that checkpoint all the same, "
        "remove the files .tocsin-branch.* in it",
        result.lost.label);
  }
  if (result.lacks_record) {
    return fmt::format(
        "checkpoint {0} has lost the empty files that say whether it was confirmed, as by a purge. "
        "To go on from it, make an empty file `committed` in the folder version-{0}.*. To start "
        "over, remove that folder on every node",
        result.lost.label);
  }
  if (result.parts_written == 0) return "";
  if (result.counts_start) {
    return fmt::format(
        "checkpoint {} may not be the newest: nodes without a majority wrote it, and these disks "
        "are those of only {} of that run's {} nodes. Resume with all of them. If the rest are "
        "gone for good, and held nothing newer, remove .tocsin-start.*/written-* in the folder on "
        "every node",
        result.lost.label, count_of(result.parts_found), result.parts_written);
  }
  return fmt::format(
      "checkpoint {0} is lost, or may not be the newest: {1} nodes wrote a part of it, and these "
      "disks have only {2}. Resume with more than half of those disks. If the rest are gone for "
      "good, and held nothing newer, remove version-{0}.*/written-{1} in the folder on every "
      "node{3}",
      result.lost.label, result.parts_written, describe_parts(result.parts_found),
      describe_way_forward(result));
}

std::string describe_way_forward(const SearchResult& result) {
  if (result.given_up <= result.lost) return "";
  return fmt::format(
      ". If `tocsin rewind` has given up checkpoint {}, undo that by removing the files "
      ".tocsin-branch.* in the folder that it was given",
      result.given_up.label);
}

}  // namespace tocsin::store
