#include "messages.hpp"

namespace history {
namespace {

enum Way { posted_early, plain, probed, wildcard, way_count };

// All posted receives share a tag, as do all plain ones, so a lost, repeated or overtaken message
// shifts the rest. Each wildcard has a tag of its own, which makes its match certain.
constexpr int ring_tag = way_count;
constexpr int first_wildcard_tag = ring_tag + 1;

}  // namespace

Messages::Messages(int rank, int size, int largest_bytes) : largest_words_(largest_bytes / 8) {
  MPI_Recv_init(&ring_in_, 1, MPI_UINT64_T, (rank + size - 1) % size, ring_tag, MPI_COMM_WORLD,
                &ring_[0]);
  MPI_Send_init(&ring_out_, 1, MPI_UINT64_T, (rank + 1) % size, ring_tag, MPI_COMM_WORLD,
                &ring_[1]);
}

std::uint64_t Messages::run(const Step& step) {
  complete_last_step();
  ring_out_ = digest_.value() + step.rank;
  MPI_Startall(2, ring_);
  send(step);
  return digest_.value();
}

std::uint64_t Messages::finish() {
  complete_last_step();
  for (MPI_Request& request : ring_) MPI_Request_free(&request);
  return digest_.value();
}

void Messages::send(const Step& step) {
  Random plan = step.plan;
  const int total = 1 + plan.below(4 * step.size);
  for (int index = 0; index < total; ++index) {
    const int source = plan.below(step.size);
    const int target = plan.one_in(4) ? 0 : plan.below(step.size);
    const int count = plan.up_to(largest_words_);
    const int way = plan.below(way_count);
    const int tag = way == wildcard ? first_wildcard_tag + 2 * index + step.number % 2 : way;
    const auto start = plan.one_in(4) ? MPI_Issend : MPI_Isend;
    if (source == step.rank) {
      Transfer& sent = sends_.emplace_back(Transfer{digest_.derive(count, index)});
      start(sent.words.data(), count, MPI_UINT64_T, target, tag, MPI_COMM_WORLD, &sent.request);
    }
    if (target != step.rank) continue;
    if (way == posted_early) {
      Transfer& posted = posted_.emplace_back(Transfer{Words(count)});
      MPI_Irecv(posted.words.data(), count, MPI_UINT64_T, source, tag, MPI_COMM_WORLD,
                &posted.request);
    } else {
      unposted_.push_back({source, tag, count, way});
    }
  }
}

void Messages::receive(const Expected& message) {
  Words words(message.count);
  MPI_Status status;
  if (message.way == probed) {
    MPI_Message handle;
    MPI_Mprobe(message.source, message.tag, MPI_COMM_WORLD, &handle, &status);
    MPI_Mrecv(words.data(), message.count, MPI_UINT64_T, &handle, &status);
  } else {
    MPI_Recv(words.data(), message.count, MPI_UINT64_T,
             message.way == wildcard ? MPI_ANY_SOURCE : message.source, message.tag, MPI_COMM_WORLD,
             &status);
  }
  int count = 0;
  MPI_Get_count(&status, MPI_UINT64_T, &count);
  digest_.add(status.MPI_SOURCE);
  digest_.add(count);
  digest_.add(words);
}

void Messages::complete_last_step() {
  for (const Expected& message : unposted_) receive(message);
  for (Transfer& posted : posted_) {
    MPI_Wait(&posted.request, MPI_STATUS_IGNORE);
    digest_.add(posted.words);
  }
  for (Transfer& sent : sends_) MPI_Wait(&sent.request, MPI_STATUS_IGNORE);
  MPI_Waitall(2, ring_, MPI_STATUSES_IGNORE);
  digest_.add(ring_in_);
  unposted_.clear();
  posted_.clear();
  sends_.clear();
}

}  // namespace history
