// The two schedules in which counting quorums without a node that has left could commit two
// different views. Random faults are very unlikely to find them, so each message is delivered by
// hand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/membership/proposer.hpp"
#include "protocol/membership/quorum.hpp"

namespace tocsin::protocol::paxos {
namespace {

class LastVote : public testing::Test {
 protected:
  static constexpr NodeId proposer_id = node_at(0);
  static constexpr NodeId competitor = node_at(1);
  static constexpr NodeId leaver = node_at(2);
  static constexpr Ballot ballot{2, proposer_id};

  // Once the leaver has left, the proposer wins the tie alone.
  void vote_alone() {
    Outbox out;
    proposer.on_promise(now, proposer_id, {.acceptor = {.promised = ballot}});
    proposer.advance(now, out);
    proposer.on_accepted(now, proposer_id, {ballot});
  }

  Instant now{1h};
  ViewLog log{3};
  Quorum quorum{log};
  WitnessesOf no_witnesses = [](NodeId) { return std::vector<NodeId>{}; };
  QuorumLossTimer quorum_loss{60s, 4s};
  HolderWait holder_wait;
  FrozenCommits frozen_commits;
  Settings settings{.self = proposer_id, .node_count = 3};
  Overlay overlay{settings};
  Grants grants{settings, overlay, now, {}};
  Proposer proposer{log,    quorum, no_witnesses, quorum_loss, holder_wait, frozen_commits,
                    grants, ballot, now};
};

TEST_F(LastVote, ALeaverThatNeverVotedLetsTheLowerOfTheOtherTwoDecide) {
  quorum.add({.node = leaver});
  vote_alone();
  ASSERT_NE(proposer.chosen(), nullptr);
  EXPECT_THAT(proposer.chosen()->evictions,
              testing::ElementsAre(Eviction{leaver, EvictionCause::left}));
}

TEST_F(LastVote, WhatTheLeaverVotedForMayHaveBeenCommittedAndSoIsKept) {
  const Proposal earlier{{1, competitor}, {.evictions = {{proposer_id}}}};
  quorum.add({.node = leaver, .acceptor = {earlier.ballot, earlier}});
  vote_alone();
  ASSERT_NE(proposer.chosen(), nullptr);
  EXPECT_EQ(*proposer.chosen(), earlier.change);
}

TEST_F(LastVote, WhatTheLeaverPromisedToAHigherBallotStopsALowerOne) {
  quorum.add({.node = leaver, .acceptor = {.promised = {3, competitor}}});
  vote_alone();
  EXPECT_EQ(proposer.chosen(), nullptr);
}

TEST_F(LastVote, ALeaveNoticeFromALaterViewSaysNothingOfThisOne) {
  quorum.add({.node = leaver, .view = 1});
  vote_alone();
  EXPECT_EQ(proposer.chosen(), nullptr);
}

}  // namespace
}  // namespace tocsin::protocol::paxos
