#include "protocol/detector/verdict.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tocsin::protocol {
namespace {

using enum Weight;
using testing::ElementsAre;
using testing::IsEmpty;

// Six nodes, each a witness of all the others.
class Jury : public testing::Test {
 protected:
  static constexpr std::size_t size = 6;

  void attend(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) present[node_at(node)];
  }
  void accuse(std::size_t witness, std::size_t node, Weight weight) {
    present[node_at(witness)].accusations.push_back({node_at(node), EvictionCause::silent, weight});
  }
  [[nodiscard]] std::vector<std::size_t> convicted(bool absences_are_final = false) const {
    const auto others = [](NodeId node) {
      std::vector<NodeId> nodes;
      for (std::size_t step = 1; step < size; ++step) {
        nodes.push_back(node_at((index_of(node) + step) % size));
      }
      return nodes;
    };
    std::vector<std::size_t> nodes;
    for (const Eviction& eviction : weigh(present, others, absences_are_final).evictions) {
      nodes.push_back(index_of(eviction.node));
    }
    return nodes;
  }

  std::map<NodeId, Testimony> present;
};

TEST_F(Jury, NeedsTwoRipeAccusationsAndMostOfTheWitnesses) {
  attend({0, 1, 2, 3, 4});
  accuse(0, 5, ripe);
  accuse(1, 5, ripe);
  EXPECT_THAT(convicted(), IsEmpty());
  accuse(2, 5, supporting);
  EXPECT_THAT(convicted(), ElementsAre(5));
  present[node_at(1)].accusations[0].weight = supporting;
  EXPECT_THAT(convicted(), IsEmpty());
}

TEST_F(Jury, AnAnswerToTheRollCallClearsTheAccused) {
  for (std::size_t witness = 0; witness < 5; ++witness) accuse(witness, 5, ripe);
  attend({5});
  EXPECT_THAT(convicted(), IsEmpty());
}

TEST_F(Jury, AnAbsentWitnessCountsForTheAccusedUntilItIsInDoubtItself) {
  accuse(0, 5, ripe);
  accuse(1, 5, ripe);
  attend({2});
  EXPECT_THAT(convicted(), IsEmpty());
  EXPECT_THAT(convicted(true), ElementsAre(5));
  accuse(0, 3, supporting);
  accuse(0, 4, supporting);
  EXPECT_THAT(convicted(), ElementsAre(5));
}

TEST_F(Jury, NewcomersSupportAnOldWitnessButCannotConvictAlone) {
  for (std::size_t witness = 0; witness < 5; ++witness) accuse(witness, 5, newcomer);
  EXPECT_THAT(convicted(), IsEmpty());
  present[node_at(0)].accusations[0].weight = ripe;
  EXPECT_THAT(convicted(), ElementsAre(5));
}

}  // namespace
}  // namespace tocsin::protocol
