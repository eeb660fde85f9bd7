// The calls that came with MPI 4, ports and names. It is also built for the standard ABI.
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

#include "scenario.hpp"

namespace {

using namespace scenario;

int next_rank() { return (world_rank + 1) % world_size; }
int previous_rank() { return (world_rank + world_size - 1) % world_size; }

void start_and_wait(MPI_Request& request) {
  CHECK_OK(MPI_Start(&request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

void count_beyond_an_int() {
  constexpr MPI_Count count = (MPI_Count{1} << 31) + 5;
  auto* bytes = static_cast<char*>(std::calloc(count, 1));
  MPI_Status status;
  MPI_Count received = 0;
  int narrow = 0;
  if (world_rank == 0) {
    bytes[count - 1] = 7;
    CHECK_OK(MPI_Send_c(bytes, count, MPI_CHAR, 1, 0, MPI_COMM_WORLD));
  } else {
    CHECK_OK(MPI_Recv_c(bytes, count, MPI_CHAR, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status));
    CHECK_OK(MPI_Get_count_c(&status, MPI_CHAR, &received));
    CHECK_OK(MPI_Get_count(&status, MPI_CHAR, &narrow));
    CHECK(received == count && narrow == MPI_UNDEFINED && bytes[count - 1] == 7);
  }
  std::free(bytes);
}

void large_forms() {
  constexpr MPI_Count size = MPI_Count{1} << 33;
  constexpr MPI_Count part = size / 2;
  constexpr MPI_Count start = 1;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  CHECK_OK(MPI_Type_create_subarray_c(1, &size, &part, &start, MPI_ORDER_C, MPI_INT, &type));
  MPI_Count bytes = 0;
  CHECK_OK(MPI_Type_size_c(type, &bytes));
  CHECK_EQ(bytes, 4 * part);
  std::array<int, 2> integers{};
  std::array<MPI_Count, 3> counts{};
  MPI_Datatype item = MPI_DATATYPE_NULL;
  CHECK_OK(
      MPI_Type_get_contents_c(type, 2, 0, 3, 1, integers.data(), nullptr, counts.data(), &item));
  CHECK((integers == std::array{1, +MPI_ORDER_C} && counts == std::array{size, part, start}));
  int ignored = 0;
  CHECK_EQ(MPI_Type_get_envelope(type, &ignored, &ignored, &ignored, &ignored), MPI_ERR_TYPE);
  MPI_Type_free(&type);

  const std::vector<MPI_Count> ones(world_size, 1);
  std::vector<MPI_Aint> reversed(world_size);
  std::iota(reversed.rbegin(), reversed.rend(), 0);
  std::vector<int> all(world_size);
  CHECK_OK(MPI_Allgatherv_c(&world_rank, 1, MPI_INT, all.data(), ones.data(), reversed.data(),
                            MPI_INT, MPI_COMM_WORLD));
  CHECK(std::equal(all.begin(), all.end(), reversed.begin()));

  MPI_Op add = MPI_OP_NULL;
  const auto add_ints = [](void* in, void* inout, MPI_Count* count, MPI_Datatype* datatype) {
    CHECK(*datatype == MPI_INT);
    for (MPI_Count at = 0; at < *count; ++at)
      static_cast<int*>(inout)[at] += static_cast<int*>(in)[at];
  };
  CHECK_OK(MPI_Op_create_c(add_ints, 1, &add));
  CHECK_OK(
      MPI_Reduce_scatter_c(MPI_IN_PLACE, all.data(), ones.data(), MPI_INT, add, MPI_COMM_WORLD));
  CHECK_EQ(all[0], world_size * reversed[world_rank]);
  MPI_Op_free(&add);
}

void persistent_collectives() {
  int own = 0;
  int sum = 0;
  std::vector<int> all(world_size);
  const std::vector<int> ones(world_size, 1);
  std::vector<int> places(world_size);
  std::iota(places.begin(), places.end(), 0);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(1, MPI_INT, &type);
  MPI_Type_commit(&type);
  std::array<MPI_Request, 2> requests{};
  CHECK_OK(MPI_Allreduce_init(&own, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL,
                              &requests[0]));
  CHECK_OK(MPI_Gatherv_init(&own, 1, type, all.data(), ones.data(), places.data(), type, 0,
                            MPI_COMM_WORLD, MPI_INFO_NULL, &requests[1]));
  MPI_Type_free(&type);
  if (world_rank % 2 == 1) std::swap(requests[0], requests[1]);  // The order of starts may differ.
  for (int step = 1; step <= 3; ++step) {
    own = step * world_rank;
    CHECK_OK(MPI_Startall(2, requests.data()));
    CHECK_OK(MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE));
    CHECK_EQ(sum, step * world_size * (world_size - 1) / 2);
    for (int rank = 0; world_rank == 0 && rank < world_size; ++rank)
      CHECK_EQ(all[rank], step * rank);
  }
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

void partitions() {
  std::array<std::array<int, 4>, 2> sent{};
  std::array<std::array<int, 4>, 2> received{};
  std::array<MPI_Request, 2> sends{};
  std::array<MPI_Request, 2> receives{};
  for (const int pair : {0, 1}) {
    CHECK_OK(MPI_Psend_init(sent[pair].data(), 4, 1, MPI_INT, next_rank(), 5, MPI_COMM_WORLD,
                            MPI_INFO_NULL, &sends[pair]));
    CHECK_OK(MPI_Precv_init(received[pair].data(), 2, 2, MPI_INT, previous_rank(), 5,
                            MPI_COMM_WORLD, MPI_INFO_NULL, &receives[pair]));
  }
  for (int step = 0; step < 2; ++step) {
    CHECK_OK(MPI_Startall(2, receives.data()));
    for (const int pair : {1, 0}) {  // They match in the order of their initialization.
      CHECK_OK(MPI_Start(&sends[pair]));
      CHECK_OK(MPI_Pready_range(0, 2, sends[pair]));
      sent[pair][3] = 100 * world_rank + 10 * step + pair;
      CHECK_OK(MPI_Pready(3, sends[pair]));
    }
    for (int arrived = 0; arrived == 0;) CHECK_OK(MPI_Parrived(receives[1], 1, &arrived));
    CHECK_EQ(received[1][3], 100 * previous_rank() + 10 * step + 1);
    CHECK_OK(MPI_Waitall(2, receives.data(), MPI_STATUSES_IGNORE));
    CHECK_OK(MPI_Waitall(2, sends.data(), MPI_STATUSES_IGNORE));
    CHECK_EQ(received[0][3], 100 * previous_rank() + 10 * step);
  }
}

void aligned_memory() {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpi_minimum_memory_alignment", "65536");
  void* blocks[3] = {};
  for (void*& block : blocks) CHECK_OK(MPI_Alloc_mem(100, info, &block));
  for (void* block : blocks) {
    CHECK_EQ(reinterpret_cast<std::uintptr_t>(block) % 65536, 0U);
    MPI_Free_mem(block);
  }
  MPI_Info_free(&info);
}

void null_handles_have_names() {
  char name[MPI_MAX_OBJECT_NAME] = "";
  int length = 0;
  CHECK_OK(MPI_Comm_get_name(MPI_COMM_NULL, name, &length));
  CHECK(name == std::string("MPI_COMM_NULL"));
  CHECK_OK(MPI_Type_get_name(MPI_DATATYPE_NULL, name, &length));
  CHECK(name == std::string("MPI_DATATYPE_NULL"));
  CHECK_OK(MPI_Win_get_name(MPI_WIN_NULL, name, &length));
  CHECK(name == std::string("MPI_WIN_NULL"));
}

void an_unguided_split_names_its_resource() {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Comm found = MPI_COMM_NULL;
  MPI_Comm again = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_UNGUIDED, 0, info, &found));
  CHECK_OK(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_GUIDED, 0, info, &again));
  int likeness = MPI_UNEQUAL;
  CHECK_OK(MPI_Comm_compare(found, again, &likeness));
  CHECK_EQ(likeness, MPI_CONGRUENT);
  MPI_Info_free(&info);
}

void an_exchange_is_not_half_cancelled() {
  int received = -1;
  int is_cancelled = 1;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  CHECK_OK(MPI_Isendrecv(&world_rank, 1, MPI_INT, world_rank, 0, &received, 1, MPI_INT, world_rank,
                         1, MPI_COMM_WORLD, &request));
  CHECK_EQ(MPI_Cancel(&request), MPI_ERR_REQUEST);
  int value = 7;
  CHECK_OK(MPI_Sendrecv_replace(&value, 1, MPI_INT, world_rank, 1, world_rank, 0, MPI_COMM_WORLD,
                                &status));
  CHECK_OK(MPI_Wait(&request, &status));
  MPI_Test_cancelled(&status, &is_cancelled);
  CHECK(is_cancelled == 0 && received == 7 && value == world_rank);
}

void sized_logicals() {
  int width = 1;
  for (const MPI_Datatype type :
       {MPI_LOGICAL1, MPI_LOGICAL2, MPI_LOGICAL4, MPI_LOGICAL8, MPI_LOGICAL16}) {
    alignas(16) std::array<bool, 32> flags{world_rank != 1};
    std::array<bool, 32> expected{};
    flags.at(width) = expected.at(width) = true;
    CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, flags.data(), 2, type, MPI_LAND, MPI_COMM_WORLD));
    CHECK(flags == expected);
    width *= 2;
  }
  __int128_t sum = __int128_t{1} << 100;
  CHECK_OK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INTEGER16, MPI_SUM, MPI_COMM_WORLD));
  CHECK(sum >> 100 == world_size);
}

void small_additions() {
  int value = world_rank;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  CHECK_OK(MPI_Isendrecv_replace(&value, 1, MPI_INT, next_rank(), 3, previous_rank(), MPI_ANY_TAG,
                                 MPI_COMM_WORLD, &request));
  for (int done = 0; done == 0;) CHECK_OK(MPI_Request_get_status_all(1, &request, &done, &status));
  CHECK(request != MPI_REQUEST_NULL && value == previous_rank() && status.MPI_TAG == 3);
  CHECK_OK(MPI_Wait(&request, &status));

  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_idup_with_info(MPI_COMM_WORLD, MPI_INFO_NULL, &comm, &request));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK(MPI_Comm_fromint(MPI_Comm_toint(comm)) == comm);
  std::vector<int> data(1 << 20, world_rank);
  CHECK_OK(MPI_Comm_attach_buffer(comm, MPI_BUFFER_AUTOMATIC, 0));
  CHECK_EQ(MPI_Bsend(data.data(), 1, MPI_INT, next_rank(), 0, MPI_COMM_WORLD), MPI_ERR_BUFFER);
  CHECK_OK(MPI_Bsend(data.data(), data.size(), MPI_INT, next_rank(), 0, comm));
  CHECK_OK(MPI_Comm_iflush_buffer(comm, &request));
  CHECK_OK(
      MPI_Recv(data.data(), data.size(), MPI_INT, previous_rank(), 0, comm, MPI_STATUS_IGNORE));
  CHECK_OK(MPI_Wait(&request, MPI_STATUS_IGNORE));
  void* address = nullptr;
  CHECK_OK(MPI_Comm_detach_buffer(comm, &address, &value));
  CHECK(address == MPI_BUFFER_AUTOMATIC && data.back() == previous_rank());

  CHECK_EQ(MPI_T_cvar_get_num(&value), MPI_T_ERR_NOT_INITIALIZED);
  CHECK_OK(MPI_T_init_thread(MPI_THREAD_FUNNELED, &value));
  CHECK_EQ(value, MPI_THREAD_FUNNELED);
  CHECK_EQ(MPI_T_cvar_get_index("unknown", &value), MPI_T_ERR_INVALID_NAME);
  MPI_T_pvar_session session = MPI_T_PVAR_SESSION_NULL;
  CHECK_OK(MPI_T_pvar_session_create(&session));
  CHECK_OK(MPI_T_pvar_start(session, MPI_T_PVAR_ALL_HANDLES));
  CHECK_OK(MPI_T_pvar_session_free(&session));
  CHECK_OK(MPI_T_finalize());
}

// Each side learns the sum of the other's ranks.
void check_connects_halves(MPI_Comm intercomm) {
  int sum = 0;
  int expected = 0;
  for (int rank = 1 - world_rank % 2; rank < world_size; rank += 2) expected += rank;
  CHECK_OK(MPI_Allreduce(&world_rank, &sum, 1, MPI_INT, MPI_SUM, intercomm));
  CHECK_EQ(sum, expected);
  CHECK_OK(MPI_Comm_disconnect(&intercomm));
}

void ports_and_names() {
  MPI_Comm half = split(MPI_COMM_WORLD, world_rank % 2);
  const bool is_server = world_rank % 2 == 1;
  char port[MPI_MAX_PORT_NAME] = "";
  if (world_rank == 1) {
    CHECK_OK(MPI_Open_port(MPI_INFO_NULL, port));
    CHECK_OK(MPI_Publish_name("ocean", MPI_INFO_NULL, port));
  }
  synchronize();
  if (!is_server) CHECK_OK(MPI_Lookup_name("ocean", MPI_INFO_NULL, port));
  MPI_Comm intercomm = MPI_COMM_NULL;
  CHECK_OK(
      (is_server ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, half, &intercomm));
  check_connects_halves(intercomm);
  if (world_rank == 1) {
    CHECK_OK(MPI_Unpublish_name("ocean", MPI_INFO_NULL, port));
    CHECK_OK(MPI_Close_port(port));
  }
  synchronize();
  if (is_server) return;
  CHECK_EQ(MPI_Comm_connect(port, MPI_INFO_NULL, 0, half, &intercomm), MPI_ERR_PORT);
  CHECK_EQ(MPI_Comm_connect("tocsin:1:0.0.0:1", MPI_INFO_NULL, 0, half, &intercomm), MPI_ERR_PORT);
  CHECK_EQ(MPI_Lookup_name("ocean", MPI_INFO_NULL, port), MPI_ERR_NAME);
}

void joins_by_a_socket() {
  const sockaddr_un address{AF_UNIX, "socket"};
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  int end = socket(AF_UNIX, SOCK_STREAM, 0);
  if (world_rank == 0) CHECK(bind(end, name, sizeof address) == 0 && listen(end, 1) == 0);
  synchronize();
  if (world_rank == 0) end = accept(end, nullptr, nullptr);
  if (world_rank == 1) CHECK_EQ(connect(end, name, sizeof address), 0);
  MPI_Comm intercomm = MPI_COMM_NULL;
  CHECK_OK(MPI_Comm_join(end, &intercomm));
  check_connects_halves(intercomm);
}

// The children are given their command's index as a number.
void spawns_two_commands() {
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_get_parent(&other);
  if (other == MPI_COMM_NULL) {
    char scenario[] = "spawns_two_commands";
    char digits[][2] = {"0", "1"};
    char* commands[] = {program_invocation_name, program_invocation_name};
    char* arguments[][3] = {{scenario, digits[0]}, {scenario, digits[1]}};
    char** lists[] = {arguments[0], arguments[1]};
    const int sizes[] = {3, 2};
    const MPI_Info infos[] = {MPI_INFO_NULL, MPI_INFO_NULL};
    CHECK_OK(MPI_Comm_spawn_multiple(2, commands, lists, sizes, infos, 0, MPI_COMM_WORLD, &other,
                                     MPI_ERRCODES_IGNORE));
  } else {
    int* appnum = nullptr;
    int found = 0;
    CHECK_OK(MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &appnum, &found));
    CHECK(world_size == 5 && *appnum == (world_rank >= 3) && numbers.at(0) == *appnum);
    check_works(MPI_COMM_WORLD);
  }
  CHECK_OK(MPI_Comm_disconnect(&other));
}

void revoke_ends_waits() {
  MPI_Comm comm = duplicate();
  MPI_Request barrier = MPI_REQUEST_NULL;
  MPI_Request receive = MPI_REQUEST_NULL;
  int value = 0;
  CHECK_OK(MPI_Barrier_init(comm, MPI_INFO_NULL, &barrier));
  CHECK_OK(MPI_Precv_init(&value, 1, 1, MPI_INT, 0, 0, comm, MPI_INFO_NULL, &receive));
  start_and_wait(barrier);
  char port[MPI_MAX_PORT_NAME] = "";
  CHECK_OK(MPI_Open_port(MPI_INFO_NULL, port));
  if (world_rank > 0) CHECK_OK(MPI_Start(&barrier));
  CHECK_OK(MPI_Start(&receive));
  synchronize();
  if (world_rank == 1) CHECK_OK(MPIX_Comm_revoke(comm));
  MPI_Comm intercomm = MPI_COMM_NULL;
  CHECK_EQ(MPI_Comm_accept(port, MPI_INFO_NULL, 0, comm, &intercomm), MPIX_ERR_REVOKED);
  CHECK_EQ(MPI_Wait(&receive, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  if (world_rank > 0) CHECK_EQ(MPI_Wait(&barrier, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
}

MPI_Group group_of_session(MPI_Session& session) {
  MPI_Group group = MPI_GROUP_NULL;
  CHECK_OK(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
  CHECK_OK(MPI_Group_from_session_pset(session, "mpi://WORLD", &group));
  return group;
}

void a_name_goes_with_its_publisher() {
  const int victim = 1;
  if (world_rank == victim) CHECK_OK(MPI_Publish_name("service", MPI_INFO_NULL, "old"));
  die_if(world_rank == victim);
  CHECK(is_fault(receive_nothing(MPI_COMM_WORLD, victim)));
  char port[MPI_MAX_PORT_NAME] = "";
  CHECK_EQ(MPI_Lookup_name("service", MPI_INFO_NULL, port), MPI_ERR_NAME);
  CHECK_OK(MPI_Publish_name("service", MPI_INFO_NULL, "new"));
}

void errors_are_uniform() {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "mpi_error_uniform", "coll");
  CHECK_OK(MPI_Comm_set_info(MPI_COMM_WORLD, info));
  MPI_Info_free(&info);
  int values[2] = {};
  CHECK_OK(MPI_Bcast(values, 2, MPI_INT, 0, MPI_COMM_WORLD));
  CHECK(MPI_Bcast(values, 2 - world_rank, MPI_INT, 0, MPI_COMM_WORLD) != MPI_SUCCESS);
}

void session_outlives_a_death() {
  MPI_Session session = MPI_SESSION_NULL;
  MPI_Group group = group_of_session(session);
  const int victim = 1;
  die_if(world_rank == victim);
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_EQ(MPI_Comm_create_from_group(group, "tag", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm),
           MPIX_ERR_PROC_FAILED);
  MPIX_Comm_revoke(MPI_COMM_WORLD);
  MPI_Group_excl(group, 1, &victim, &group);
  CHECK_OK(MPI_Comm_create_from_group(group, "tag", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm));
  check_works(comm);
  CHECK_OK(MPI_Session_finalize(&session));
}

// Never calls MPI_Init. With `repeats`, it goes on until there is a file `stop`.
void a_partition_may_follow_the_failure() {
  const MPI_Comm comm = duplicate();
  const int word = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_OK(MPI_Psend_init(&word, 1, 1, MPI_INT, 0, 0, comm, MPI_INFO_NULL, &request));
  CHECK_OK(MPI_Start(&request));
  CHECK_OK(MPIX_Comm_revoke(comm));
  CHECK_EQ(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_OK(MPI_Pready(0, request));
  CHECK_OK(MPI_Request_free(&request));
}

// It would not end if each removal looked at all the classes that there had ever been.
void error_classes_come_and_go() {
  for (int round = 0; round < 1'000'000; ++round) {
    int added = 0;
    CHECK_OK(MPI_Add_error_class(&added));
    CHECK_OK(MPI_Remove_error_class(added));
  }
}

int execute_after_a_session() {
  MPI_Session session = MPI_SESSION_NULL;
  CHECK_OK(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
  CHECK_OK(MPI_Session_finalize(&session));
  execl("/no/such/step", "step", nullptr);
  return execlp("echo", "echo", "done", nullptr);
}

int use_only_sessions(bool repeats) {
  int stops = 0;
  for (int round = 0; round < 2 || stops == 0; ++round) {
    MPI_Session session = MPI_SESSION_NULL;
    MPI_Group group = group_of_session(session);
    MPI_Group_rank(group, &world_rank);
    MPI_Group_size(group, &world_size);
    MPI_Comm comm = MPI_COMM_NULL;
    CHECK_OK(MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm));
    stops = !repeats || access("stop", F_OK) == 0;
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_OK(MPI_Allreduce_init(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, comm, MPI_INFO_NULL,
                                &request));
    start_and_wait(request);
    MPI_Request_free(&request);
    MPI_Comm_free(&comm);

    std::array<MPI_Group, 2> halves{};
    for (const int parity : {0, 1}) {
      int range[][3] = {{parity, world_size - 1, 2}};
      MPI_Group_range_incl(group, 1, range, &halves[parity]);
    }
    CHECK_OK(MPI_Intercomm_create_from_groups(halves[world_rank % 2], 0, halves[1 - world_rank % 2],
                                              0, "halves", MPI_INFO_NULL, MPI_ERRORS_RETURN,
                                              &comm));
    check_connects_halves(comm);
    CHECK_EQ(MPI_Group_from_session_pset(session, "none", &group), MPI_ERR_ARG);
    CHECK_OK(MPI_Session_finalize(&session));
  }
  int initialized = 1;
  MPI_Initialized(&initialized);
  CHECK_EQ(initialized, 0);
  std::printf("passed rank=%d\n", world_rank);
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  if (std::strcmp(argv[1], "only_sessions") == 0) return use_only_sessions(argc > 2);
  if (std::strcmp(argv[1], "executes") == 0) return execute_after_a_session();
  return run_scenario(
      argc, argv,
      {SCENARIO(count_beyond_an_int), SCENARIO(large_forms), SCENARIO(persistent_collectives),
       SCENARIO(partitions), SCENARIO(aligned_memory), SCENARIO(null_handles_have_names),
       SCENARIO(an_unguided_split_names_its_resource), SCENARIO(an_exchange_is_not_half_cancelled),
       SCENARIO(sized_logicals), SCENARIO(small_additions), SCENARIO(ports_and_names),
       SCENARIO(joins_by_a_socket), SCENARIO(spawns_two_commands), SCENARIO(revoke_ends_waits),
       SCENARIO(a_name_goes_with_its_publisher), SCENARIO(errors_are_uniform),
       SCENARIO(a_partition_may_follow_the_failure), SCENARIO(error_classes_come_and_go),
       SCENARIO(session_outlives_a_death)});
}
