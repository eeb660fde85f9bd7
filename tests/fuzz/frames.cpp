// Sends arbitrary frames, in well-formed records, to a real engine with transfers in progress.
#include <cstdlib>
#include <list>

#include "base/unclaimed_channel.hpp"
#include "board/channel_broker.hpp"
#include "input.hpp"
#include "messaging/engine/engine.hpp"
#include "sockets.hpp"
#include "transport/tcp/record.hpp"

using namespace tocsin;
using namespace tocsin::messaging;

namespace {

constexpr ProcessId self{NodeId{0}};
constexpr ProcessId peer{NodeId{1}};

// The part of an agent that an engine needs. A process attaches once, so all inputs share this.
class Agent {
 public:
  Agent() {
    auto [ours, theirs] = board::Channel::make_pair();
    channel_.emplace(std::move(ours));
    EventLoop loop;
    const board::ChannelBroker broker(loop, nullptr);
    mark_channel(theirs.get(), true);
    ::setenv(board::channel_variable, broker.locator_for(theirs.release()).c_str(), 1);
    board_.set_lease(Instant::max());
    const std::vector<board::RankBlock> world{{self.node, 1}, {peer.node, 1}};
    tell(board::StartupInfo{.self = self, .node_count = 2, .world = world, .initial_world = world},
         std::array{board_.memory_descriptor(), doorbell_.get(), board_.broadcast_descriptor()});
  }

  void tell(const board::AgentReply& reply, std::span<const int> descriptors) {
    while (channel_->receive()) {
    }
    channel_->send(wire::encode(reply), descriptors);
    ++slot_.reply_count;
  }

 private:
  board::Board board_ = board::Board::create(2);
  board::ProcessSlot& slot_ = board_.open_slot(0);
  Descriptor doorbell_{board::make_eventfd()};
  std::optional<board::Channel> channel_;
};

template <typename Transfer>
struct Buffered {
  Bytes buffer;
  Transfer transfer;
};

void write_frame(fuzz::Input& input, const fuzz::RemoteEnd& remote_end, std::uint32_t number) {
  using transport::RecordKind;
  const Frame frame{.kind = input.draw<FrameKind>(),
                    .match_class = input.draw<MatchClass>(),
                    .transfer = input.draw<std::uint32_t>(),
                    .group = input.draw<ContextId>(),
                    .source = input.draw<std::int32_t>(),
                    .tag = input.draw<std::int32_t>(),
                    .size = input.draw<std::uint64_t>()};
  const Bytes payload(input.draw<std::uint8_t>());
  const transport::RecordHeader record_header{
      input.draw<bool>() ? RecordKind::zero_copy : RecordKind::copied,
      static_cast<std::uint32_t>(payload.size()), number, input.draw<std::uint32_t>(),
      frame.header()};
  remote_end.write(std::as_bytes(std::span(&record_header, 1)));
  remote_end.write(payload);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static Agent& agent = *new Agent;
  fuzz::Input input(data, size);
  board::AgentClient& agent_client = board::AgentClient::attach();
  Engine engine(agent_client, transport::make_link_manager(agent_client));
  const ProcessList members = std::make_shared<std::vector<ProcessId>>(std::vector{self, peer});
  Context context(engine, world_group(0), members, 0);
  std::optional<Context> late_context;
  const std::uint64_t creation = engine.begin_creation();
  std::list<Buffered<Send>> sends;
  std::list<Buffered<Receive>> receives;

  fuzz::RemoteEnd remote_end;
  agent.tell(board::LinkOpened{.peer = peer, .dial_number = 1},
             std::array{remote_end.connect().get()});
  engine.progress();

  for (std::uint32_t records = 0; !input.empty(); engine.progress()) {
    const std::size_t choice = input.below(8);
    Context& chosen = late_context && input.draw<bool>() ? *late_context : context;
    if (choice < 4) {
      write_frame(input, remote_end, records++);
    } else if (choice == 4) {
      auto& [buffer, send] = sends.emplace_back();
      buffer.resize(input.draw<std::uint8_t>());
      send.start(chosen, {.rank = 1}, buffer, static_cast<SendMode>(input.below(2)));
    } else if (choice == 5) {
      auto& [buffer, receive] = receives.emplace_back();
      buffer.resize(input.draw<std::uint8_t>());
      receive.start(chosen, {input.draw<bool>() ? any_source : 1, any_tag}, buffer);
    } else if (choice == 6 && !sends.empty()) {
      input.draw<bool>() ? sends.back().transfer.cancel() : sends.pop_back();
    } else if (!late_context) {
      late_context.emplace(engine, ContextId{1, 1}, members, 0);
      engine.end_creation(creation, late_context->context_id());
    }
  }
  return 0;
}
