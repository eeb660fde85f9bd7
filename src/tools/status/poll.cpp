#include "tools/status/poll.hpp"

#include <map>

#include "agent/limits.hpp"
#include "agent/network/connector.hpp"
#include "agent/network/handshake.hpp"
#include "agent/status/authenticator.hpp"
#include "agent/status/framed_stream.hpp"

namespace tocsin::tools::status {
namespace {

using agent::status::StatusAuthenticator;

constexpr std::size_t reply_size_max = std::size_t{64} << 20;
constexpr std::size_t descriptors_per_query = 5;  // A connector makes several attempts at once.
constexpr Duration widening_interval = 100ms;

// The client's side of the exchange in agent/status/authenticator.hpp.
class NodeQuery {
 public:
  // `on_end` destroys this object.
  NodeQuery(EventLoop& loop, const agent::SocketAddress& address,
            const StatusAuthenticator& authenticator, const Query& query, Duration timeout,
            std::function<void(Response)> on_end)
      : loop_(loop),
        authenticator_(authenticator),
        query_(query),
        on_end_(std::move(on_end)),
        connector_(loop, address, std::bind_front(&NodeQuery::on_connected, this)),
        timeout_(loop, [this] { end({stream_ ? Reachability::frozen : Reachability::silent}); }) {
    timeout_.start(timeout);
  }

 private:
  void on_connected(Descriptor socket) {
    if (!socket) return end({Reachability::refused});
    if (!agent::write_frame(socket.get(), authenticator_.seal_hello(session_.hello))) {
      return end({Reachability::rejected});
    }
    stream_.emplace(loop_, std::move(socket), reply_size_max,
                    std::bind_front(&NodeQuery::on_message, this));
  }

  void on_message(const std::optional<Bytes>& message) {
    if (!message) return end({Reachability::rejected});
    if (!std::exchange(has_asked_, true)) {
      session_.challenge =
          wire::decode<agent::status::Nonce>(*message).value_or(session_.challenge);
      stream_->send(
          authenticator_.seal(StatusAuthenticator::Step::query, session_, wire::encode(query_)));
      return;
    }
    const auto content = authenticator_.open(StatusAuthenticator::Step::reply, session_, *message);
    std::optional<StatusReply> reply = content ? wire::decode<StatusReply>(*content) : std::nullopt;
    if (content && !reply) reply = wire::decode<agent::status::StatusReply03>(*content);
    const Reachability reachability = reply ? Reachability::answered : Reachability::rejected;
    end({reachability, std::move(reply)});
  }

  void end(Response response) {
    const auto on_end = std::move(on_end_);
    on_end(std::move(response));
  }

  EventLoop& loop_;
  const StatusAuthenticator& authenticator_;
  const Query& query_;
  std::function<void(Response)> on_end_;
  StatusAuthenticator::Session session_{.hello = StatusAuthenticator::draw_nonce()};
  bool has_asked_ = false;
  agent::Connector connector_;
  std::optional<agent::status::FramedStream> stream_;
  Timer timeout_;
};

}  // namespace

std::vector<Response> poll_nodes(std::span<const agent::SocketAddress> addresses, ByteView key,
                                 const Query& query, Duration timeout) {
  const StatusAuthenticator authenticator(key);
  const std::size_t widest = agent::descriptor_limit() / descriptors_per_query;
  std::vector<Response> responses(addresses.size());
  bool any_answer = false;

  EventLoop loop;
  std::map<std::size_t, NodeQuery> queries;
  std::size_t width = query.wants_job_info ? 1 : widest;
  Timer widening(loop, [&] { width = std::min(width * 4, widest); });

  for (std::size_t next = 0; next < addresses.size() || !queries.empty();) {
    for (; next < addresses.size() && queries.size() < width; ++next) {
      queries.try_emplace(next, loop, addresses[next], authenticator, query, timeout,
                          [&, index = next](Response response) {
                            any_answer |= response.reachability == Reachability::answered;
                            responses[index] = std::move(response);
                            queries.erase(index);
                          });
    }
    if (!widening.running()) widening.start(widening_interval);
    loop.run_once();
    if (any_answer && query.wants_job_info) break;
  }
  return responses;
}

}  // namespace tocsin::tools::status
