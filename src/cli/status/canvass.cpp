#include "cli/status/canvass.hpp"

#include <map>

#include "agent/limits.hpp"
#include "agent/network/connector.hpp"
#include "agent/network/handshake.hpp"
#include "agent/status/conversation.hpp"
#include "agent/status/credentials.hpp"

namespace tocsin::cli::status {
namespace {

using agent::status::Credentials;

constexpr std::size_t reply_size_max = std::size_t{64} << 20;
constexpr std::size_t descriptors_per_call = 5;  // A connector makes several attempts at once.
constexpr Duration widening_interval = 100ms;

// The caller's half of the exchange in credentials.hpp.
class Call {
 public:
  // `on_end` destroys the call.
  Call(EventLoop& loop, const agent::Address& address, const Credentials& credentials,
       Question question, Duration timeout, std::function<void(Response)> on_end)
      : loop_(loop),
        credentials_(credentials),
        question_(question),
        on_end_(std::move(on_end)),
        connector_(loop, address, std::bind_front(&Call::on_connected, this)),
        timeout_(loop, [this] { end({conversation_ ? Reach::frozen : Reach::silent}); }) {
    timeout_.start(timeout);
  }

 private:
  void on_connected(Descriptor socket) {
    if (!socket) return end({Reach::refused});
    if (!agent::write_frame(socket.get(), credentials_.seal_knock(session_.knock))) {
      return end({Reach::rejected});
    }
    conversation_.emplace(loop_, std::move(socket), reply_size_max,
                          std::bind_front(&Call::on_message, this));
  }

  void on_message(const std::optional<Bytes>& message) {
    if (!message) return end({Reach::rejected});
    if (!std::exchange(has_asked_, true)) {
      session_.challenge = wire::decode<Credentials::Nonce>(*message).value_or(session_.challenge);
      conversation_->send(credentials_.seal(Credentials::Step::question, session_,
                                            wire::encode(question_ == Question::directory)));
      return;
    }
    const auto content = credentials_.open(Credentials::Step::reply, session_, *message);
    std::optional<Reply> reply = content ? wire::decode<Reply>(*content) : std::nullopt;
    const Reach reach = reply ? Reach::answered : Reach::rejected;
    end({reach, std::move(reply)});
  }

  void end(Response response) {
    const auto on_end = std::move(on_end_);
    on_end(std::move(response));
  }

  EventLoop& loop_;
  const Credentials& credentials_;
  Question question_;
  std::function<void(Response)> on_end_;
  Credentials::Session session_{.knock = Credentials::draw_nonce()};
  bool has_asked_ = false;
  agent::Connector connector_;
  std::optional<agent::status::Conversation> conversation_;
  Timer timeout_;
};

}  // namespace

std::vector<Response> canvass(std::span<const agent::Address> addresses, ByteView key,
                              Question question, Duration timeout) {
  const Credentials credentials(key);
  const std::size_t widest = agent::descriptor_limit() / descriptors_per_call;
  std::vector<Response> responses(addresses.size());
  bool any_answer = false;

  EventLoop loop;
  std::map<std::size_t, Call> calls;
  std::size_t width = question == Question::directory ? 1 : widest;
  Timer widening(loop, [&] { width = std::min(width * 4, widest); });

  for (std::size_t next = 0; next < addresses.size() || !calls.empty();) {
    for (; next < addresses.size() && calls.size() < width; ++next) {
      calls.try_emplace(next, loop, addresses[next], credentials, question, timeout,
                        [&, index = next](Response response) {
                          any_answer |= response.reach == Reach::answered;
                          responses[index] = std::move(response);
                          calls.erase(index);
                        });
    }
    if (!widening.running()) widening.start(widening_interval);
    loop.run_once();
    if (any_answer && question == Question::directory) break;
  }
  return responses;
}

}  // namespace tocsin::cli::status
