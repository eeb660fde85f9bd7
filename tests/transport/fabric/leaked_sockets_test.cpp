#include "transport/fabric/leaked_sockets.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include "base/descriptor.hpp"

namespace tocsin::transport {
namespace {

class LeakedSockets : public testing::Test {
 protected:
  void SetUp() override {
    socklen_t size = sizeof address_;
    ASSERT_EQ(::bind(listener.get(), name(), size), 0);
    ASSERT_EQ(::listen(listener.get(), 1), 0);
    ASSERT_EQ(::getsockname(listener.get(), name(), &size), 0);
    ASSERT_EQ(::connect(client_.get(), name(), size), 0);
    accepted = ::accept(listener.get(), nullptr, nullptr);
  }

  void close(const std::function<void()>& close_endpoint) {
    close_with_leaked_sockets(std::as_bytes(std::span(&address_, 1)), close_endpoint);
  }

  Descriptor listener{::socket(AF_INET, SOCK_STREAM, 0)};
  int accepted = -1;

 private:
  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address_); }

  Descriptor client_{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

TEST_F(LeakedSockets, AConnectionThatTheEndpointHadAcceptedIsClosed) {
  close([this] { listener.reset(); });
  EXPECT_LT(::fcntl(accepted, F_GETFD), 0);
}

TEST_F(LeakedSockets, TheProgramsOwnOnAPortOfTheSameNumberAreKept) {
  close([] {});
  EXPECT_GE(::fcntl(listener.get(), F_GETFD), 0);
  EXPECT_EQ(::close(accepted), 0);
}

}  // namespace
}  // namespace tocsin::transport
