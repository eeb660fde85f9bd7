#include "agent/children/input_feed.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <string>

namespace tocsin::agent {
namespace {

InputSpool spool_of(const Descriptor& input) {
  const Descriptor own(::dup(STDIN_FILENO));
  ::dup2(input.get(), STDIN_FILENO);
  InputSpool spool;
  ::dup2(own.get(), STDIN_FILENO);
  return spool;
}

void put(const Descriptor& file, std::string_view text) {
  ASSERT_EQ(::write(file.get(), text.data(), text.size()), text.size());
}

// Returns less only at the end of the input.
std::string take(EventLoop& loop, int input, std::size_t size) {
  std::string text(size, '\0');
  std::size_t taken = 0;
  while (taken < size) {
    pollfd entry{.fd = input, .events = POLLIN};
    while (::poll(&entry, 1, 0) == 0) loop.run_once();
    const ssize_t count = ::read(input, &text[taken], size - taken);
    if (count <= 0) break;
    taken += count;
  }
  return text.substr(0, taken);
}

TEST(InputFeed, ALaterGenerationReadsFromTheStartAndThenFromTheCheckpoint) {
  EventLoop loop;
  Pipe input = make_pipe();
  const InputSpool spool = spool_of(input.reading);
  std::uint64_t checkpoint = 0;
  {
    const InputFeed first(loop, spool);
    put(input.writing, "wrapper,before,");
    EXPECT_EQ(take(loop, first.reading_end(), 15), "wrapper,before,");
    put(input.writing, "after,");
    loop.run_once();
    checkpoint = first.position();
    EXPECT_EQ(take(loop, first.reading_end(), 6), "after,");
  }
  put(input.writing, "last");
  input.writing.reset();

  InputFeed second(loop, spool);
  EXPECT_EQ(take(loop, second.reading_end(), 8), "wrapper,");
  second.seek(checkpoint);
  EXPECT_EQ(take(loop, second.reading_end(), 100), "after,last");
  second.seek(checkpoint);
  EXPECT_EQ(take(loop, second.reading_end(), 100), "after,last");
}

TEST(InputFeed, AHostThatHasReadNothingYetSkipsToTheCheckpoint) {
  EventLoop loop;
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const InputSpool spool = spool_of(Descriptor(ends[0]));
  put(Descriptor(ends[1]), std::string(100'000, 'x') + "end");

  InputFeed feed(loop, spool);
  feed.seek(100'000);
  EXPECT_EQ(take(loop, feed.reading_end(), 100), "end");
}

TEST(InputSpool, AFileIsOpenedAgainWhereTheJobFoundIt) {
  EventLoop loop;
  const Descriptor file(::memfd_create("input", 0));
  put(file, "read,unread");
  ::lseek(file.get(), 5, SEEK_SET);
  const InputSpool spool = spool_of(file);
  for (int generation = 0; generation < 2; ++generation) {
    EXPECT_EQ(take(loop, spool.reopen().get(), 100), "unread");
  }
}

}  // namespace
}  // namespace tocsin::agent
