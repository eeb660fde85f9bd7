// Groups, communicators, attributes, info objects and invalid arguments, with no faults.
#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <thread>

#include "scenario.hpp"

namespace {

using namespace scenario;
using Ranks = std::vector<int>;

MPI_Group group_of(const Ranks& ranks) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  CHECK_OK(MPI_Group_incl(world, static_cast<int>(ranks.size()), ranks.data(), &group));
  return group;
}

int compared(MPI_Comm one, MPI_Comm other) {
  int result = -1;
  CHECK_OK(MPI_Comm_compare(one, other, &result));
  return result;
}

void groups() {
  const MPI_Group one = group_of({3, 1, 0});
  const MPI_Group other = group_of({0, 2, 3});
  MPI_Group made = MPI_GROUP_NULL;
  CHECK_OK(MPI_Group_union(one, other, &made));
  CHECK((world_ranks_of(made) == Ranks{3, 1, 0, 2}));
  CHECK_OK(MPI_Group_intersection(one, other, &made));
  CHECK((world_ranks_of(made) == Ranks{3, 0}));
  CHECK_OK(MPI_Group_difference(one, one, &made));
  CHECK_EQ(made, MPI_GROUP_EMPTY);
  int backwards[][3] = {{2, 0, -2}};
  CHECK_OK(MPI_Group_range_incl(one, 1, backwards, &made));
  CHECK((world_ranks_of(made) == Ranks{0, 3}));
  CHECK_OK(MPI_Group_range_excl(one, 1, backwards, &made));
  CHECK((world_ranks_of(made) == Ranks{1}));
  int result = -1;
  CHECK_OK(MPI_Group_compare(one, group_of({0, 1, 3}), &result));
  CHECK_EQ(result, MPI_SIMILAR);
}

void creations() {
  CHECK_EQ(compared(MPI_COMM_WORLD, duplicate()), MPI_CONGRUENT);
  const MPI_Comm reversed = split(MPI_COMM_WORLD, 7, -world_rank);
  CHECK_EQ(rank_in(reversed), world_size - 1 - world_rank);
  CHECK_EQ(split(reversed, MPI_UNDEFINED), MPI_COMM_NULL);
  CHECK_EQ(size_of(split(reversed, world_rank)), 1);
  check_works(duplicate(MPI_COMM_SELF));

  Ranks alike;
  for (int rank = world_size - 1; rank >= 0; --rank) {
    if (rank % 3 == world_rank % 3) alike.push_back(rank);
  }
  MPI_Comm made = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_create(MPI_COMM_WORLD, group_of(alike), &made));
  CHECK(members_of(made) == alike);
  for (int repeat = 0; repeat <= world_rank % 3; ++repeat) {
    CHECK_OK(MPI_Comm_create_group(reversed, group_of(alike), 0, &made));
    CHECK(members_of(made) == alike);
    check_works(made);
  }
  CHECK_OK(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &made));
  CHECK_EQ(size_of(made), numbers.at(0));

  // Other collectives may come between the start of a duplication and its end.
  MPI_Comm copies[3];
  MPI_Request requests[3];
  for (int index = 0; index < 3; ++index) {
    CHECK_OK(MPI_Comm_idup(reversed, &copies[index], &requests[index]));
    check_works(reversed);
  }
  CHECK_OK(MPI_Waitall(3, requests, MPI_STATUSES_IGNORE));
  for (const MPI_Comm copy : copies) check_works(copy);
}

void intercommunicators() {
  const int side = world_rank < 3 ? 0 : 1;
  const MPI_Comm half = split(MPI_COMM_WORLD, side);
  MPI_Comm inter = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_create(half, 1, MPI_COMM_WORLD, side == 0 ? 4 : 1, 9, &inter));
  MPI_Group remote = MPI_GROUP_NULL;
  CHECK_OK(MPI_Comm_remote_group(duplicate(inter), &remote));
  CHECK_EQ(world_ranks_of(remote).front(), side == 0 ? 3 : 0);

  // Only the first three ranks of the larger side find a partner.
  const MPI_Comm pair = split(inter, rank_in(inter));
  CHECK_EQ(pair == MPI_COMM_NULL, world_rank >= 6);
  int partner = world_rank;
  if (pair != MPI_COMM_NULL) {
    CHECK_OK(MPI_Sendrecv(&world_rank, 1, MPI_INT, 0, 0, &partner, 1, MPI_INT, 0, 0, pair,
                          MPI_STATUS_IGNORE));
    CHECK_EQ(partner, (world_rank + 3) % 6);
  }
  MPI_Comm merged = MPI_COMM_NULL;
  CHECK_OK(MPI_Intercomm_merge(inter, side == 0, &merged));
  CHECK_EQ(rank_in(merged), (world_rank + world_size - 3) % world_size);
}

void creations_in_threads() {
  std::vector<std::jthread> threads;
  for (const MPI_Comm parent : {duplicate(), duplicate(), duplicate()}) {
    threads.emplace_back([parent] {
      for (int round = 0; round < 50; ++round) {
        MPI_Comm comm = round % 2 == 0 ? shrunk(parent) : split(parent, world_rank % 2);
        check_works(comm);
        CHECK_OK(MPI_Comm_free(&comm));
      }
    });
  }
}

// The argument is how many communicators rank 1 creates and frees while the others wait for it in a
// creation.
void bystanders() {
  for (long made = 0; world_rank == 1 && made < numbers.at(0); ++made) {
    MPI_Comm own = duplicate(MPI_COMM_SELF);
    CHECK_OK(MPI_Comm_free(&own));
  }
  check_works(duplicate());
}

void attributes() {
  static std::string deleted;
  const auto note = [](MPI_Comm, int, void* value, void*) {
    deleted += static_cast<char*>(value);
    return MPI_SUCCESS;
  };
  int copied = MPI_KEYVAL_INVALID;
  int uncopied = MPI_KEYVAL_INVALID;
  CHECK_OK(MPI_Comm_create_keyval(MPI_COMM_DUP_FN, note, &copied, nullptr));
  CHECK_OK(MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, note, &uncopied, nullptr));
  static char a[] = "a", b[] = "b", c[] = "c";
  MPI_Comm comm = duplicate();
  CHECK_OK(MPI_Comm_set_attr(comm, copied, a));
  CHECK_OK(MPI_Comm_set_attr(comm, copied, b));
  CHECK_OK(MPI_Comm_set_attr(comm, uncopied, c));
  MPI_Comm copy = duplicate(comm);
  CHECK_OK(MPI_Comm_free_keyval(&copied));
  CHECK_OK(MPI_Comm_free(&copy));
  CHECK_OK(MPI_Comm_free(&comm));
  CHECK(deleted == "abcb");

  int* tolerant = nullptr;
  int found = 0;
  CHECK_OK(MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_FT, &tolerant, &found));
  CHECK(found && *tolerant == 1);
}

void hints() {
  const MPI_Comm comm = duplicate();
  set_hint(comm, "mpi_error_range", "group");
  MPI_Info info = MPI_INFO_NULL;
  CHECK_OK(MPI_Comm_get_info(duplicate(comm), &info));
  char value[8];
  int found = 0;
  CHECK_OK(MPI_Info_get(info, "mpi_error_range", 3, value, &found));
  CHECK(found && std::strcmp(value, "gro") == 0);
  CHECK_OK(MPI_Info_delete(info, "mpi_error_range"));
  CHECK_OK(MPI_Info_get(info, "mpi_error_range", 7, value, &found));
  CHECK(!found);
}

#define CHECK_REJECTED(call, error_class, argument) \
  check_rejection((call), (error_class), #call, (argument), __LINE__)

void check_rejection(int code, int expected, const std::string& call, const char* argument,
                     int line) {
  check_equal(code, expected, call.c_str(), line);
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  const std::string wanted = call.substr(0, call.find('(')) + ": " + argument + " ";
  check(std::strstr(text, wanted.c_str()) != nullptr, text, line);
}

void invalid_arguments() {
  const MPI_Comm world = MPI_COMM_WORLD;
  int number = 0;
  CHECK_REJECTED(MPI_Send(&number, -1, MPI_INT, 0, 0, world), MPI_ERR_COUNT, "count");
  CHECK_REJECTED(MPI_Send(nullptr, 1, MPI_INT, 0, 0, world), MPI_ERR_BUFFER, "buf");
  CHECK_REJECTED(MPI_Send(&number, 1, MPI_SUM, 0, 0, world), MPI_ERR_TYPE, "datatype");
  CHECK_REJECTED(MPI_Send(&number, 1, MPI_INT, world_size, 0, world), MPI_ERR_RANK, "dest");
  CHECK_REJECTED(MPI_Send(&number, 1, MPI_INT, 0, MPI_ANY_TAG, world), MPI_ERR_TAG, "tag");
  CHECK_REJECTED(MPI_Send(&number, 1, MPI_INT, 0, 0, MPI_COMM_NULL), MPI_ERR_COMM, "comm");
  CHECK_REJECTED(MPI_Get_count(nullptr, MPI_INT, &number), MPI_ERR_ARG, "status");
  CHECK_REJECTED(MPI_Bcast(&number, 1, MPI_INT, -7, world), MPI_ERR_ROOT, "root");
  CHECK_REJECTED(MPI_Comm_rank(world, nullptr), MPI_ERR_ARG, "rank");
  CHECK_REJECTED(MPI_Comm_remote_size(world, &number), MPI_ERR_COMM, "comm");
  CHECK_REJECTED(MPI_Comm_split(world, -2, 0, &number), MPI_ERR_ARG, "color");
  CHECK_REJECTED(MPI_Comm_set_attr(world, MPI_TAG_UB, nullptr), MPI_ERR_KEYVAL, "keyval");
  CHECK_REJECTED(MPI_Comm_set_errhandler(world, MPI_ERRHANDLER_NULL), MPI_ERR_ARG, "errhandler");
  CHECK_REJECTED(MPI_Group_size(world, &number), MPI_ERR_GROUP, "group");
  CHECK_REJECTED(MPIX_Comm_ack_failed(world, -1, &number), MPI_ERR_ARG, "num_to_ack");

  const int twice[] = {0, 0};
  CHECK_REJECTED(MPI_Group_incl(group_of({0, 1}), 2, twice, &number), MPI_ERR_RANK, "ranks");
  MPI_Comm comm = duplicate();
  const MPI_Comm freed = comm;
  CHECK_OK(MPI_Comm_free(&comm));
  CHECK_REJECTED(MPIX_Comm_revoke(freed), MPI_ERR_COMM, "comm");
  comm = world;
  CHECK_REJECTED(MPI_Comm_free(&comm), MPI_ERR_COMM, "comm");
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpi_error_range", "gruop");
  CHECK_REJECTED(MPI_Comm_set_info(world, info), MPI_ERR_INFO_VALUE, "info");
  check_works(world);
}

// Enough creations from one parent that most take spare context ids. No two that are alive at once
// may share an id, or a revoke of one would reach the other.
void many_creations() {
  std::deque<MPI_Comm> alive;
  for (int round = 0; round < 300; ++round) {
    const int colors = round % 50 == 49 ? world_size : 1 + round % 4;
    const auto color_of = [&](int rank) {
      return (rank + round) % 7 == 0 ? MPI_UNDEFINED : (rank + round) % colors;
    };
    MPI_Comm started = MPI_COMM_NULL;
    MPI_Request request = MPI_REQUEST_NULL;
    if (round % 5 == 0) CHECK_OK(MPI_Comm_idup(MPI_COMM_WORLD, &started, &request));
    MPI_Comm part = split(MPI_COMM_WORLD, color_of(world_rank), -world_rank);
    alive.push_back(duplicate());
    CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
    if (started != MPI_COMM_NULL) alive.push_back(started);

    CHECK_EQ(part == MPI_COMM_NULL, color_of(world_rank) == MPI_UNDEFINED);
    if (color_of(world_rank) == 0) CHECK_OK(MPIX_Comm_revoke(part));
    if (part != MPI_COMM_NULL) {
      Ranks alike;
      for (int rank = world_size - 1; rank >= 0; --rank) {
        if (color_of(rank) == color_of(world_rank)) alike.push_back(rank);
      }
      CHECK(members_of(part) == alike);
      if (color_of(world_rank) != 0) check_works(part);
      CHECK_OK(MPI_Comm_free(&part));
    }
    for (; alive.size() > 20; alive.pop_front()) {
      check_works(alive.front());
      CHECK_OK(MPI_Comm_free(&alive.front()));
    }
  }
}

// Rank 0 uses up its node's ids, and the two ranks there then have no color in any split. A revoke
// of one color spares the others.
void splits_without_the_roots_ids() {
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm part = MPI_COMM_NULL;
  while (world_rank == 0 && MPI_Comm_dup(MPI_COMM_SELF, &part) == MPI_SUCCESS) continue;
  for (int round = 0; round < 30; ++round) {
    const int colors = std::array{1, 2, 8, 9, 20, world_size}[round % 6];
    const int color = world_rank < 2 ? MPI_UNDEFINED : world_rank % colors;
    part = split(MPI_COMM_WORLD, color);
    if (color == 1) CHECK_OK(MPIX_Comm_revoke(part));
    CHECK_OK(MPI_Barrier(MPI_COMM_WORLD));
    if (color != 1 && part != MPI_COMM_NULL) check_works(part);
  }
}

// Each parent is freed while it has spare ids, and each split releases one unused.
void short_lived_parents() {
  for (long round = 0; round < numbers.at(0) && world_rank < 2; ++round) {
    MPI_Comm parent = MPI_COMM_NULL;
    CHECK_OK(MPI_Comm_create_group(MPI_COMM_WORLD, group_of({0, 1}), 0, &parent));
    for (int child = 0; child < 9; ++child) {
      MPI_Comm own = split(parent, child < 8 ? MPI_UNDEFINED : world_rank);
      if (own != MPI_COMM_NULL) CHECK_OK(MPI_Comm_free(&own));
    }
    CHECK_OK(MPI_Comm_free(&parent));
  }
}

void fatal_argument() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  if (world_rank == 2) MPI_Send(nullptr, 0, MPI_INT, 99, 0, MPI_COMM_WORLD);
}

void call_after_finalize() {
  MPI_Finalize();
  MPI_Barrier(MPI_COMM_WORLD);
}

}  // namespace

int main(int argc, char** argv) {
  return run_scenario(
      argc, argv,
      {SCENARIO(groups), SCENARIO(creations), SCENARIO(many_creations),
       SCENARIO(short_lived_parents), SCENARIO(intercommunicators), SCENARIO(creations_in_threads),
       SCENARIO(bystanders), SCENARIO(splits_without_the_roots_ids), SCENARIO(attributes),
       SCENARIO(hints), SCENARIO(invalid_arguments), SCENARIO(fatal_argument),
       SCENARIO(call_after_finalize)});
}
