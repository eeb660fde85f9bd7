#include "store/server.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/event_loop_thread.hpp"
#include "base/overloaded.hpp"
#include "protocol/checkpoints/memory_coordinator.hpp"
#include "protocol/checkpoints/rack_cover.hpp"
#include "store/client.hpp"
#include "store/client_socket.hpp"
#include "store/disk/disk_warnings.hpp"
#include "store/disk/flusher.hpp"
#include "store/disk/loader.hpp"
#include "store/memory/intake.hpp"
#include "store/memory/pressure_watch.hpp"
#include "store/parity/encoder.hpp"
#include "store/parity/relay.hpp"
#include "store/progress_display.hpp"
#include "store/request_handler.hpp"
#include "store/stored_parts_watch.hpp"
#include "store/streams/peers.hpp"

namespace tocsin::store {
namespace {

constexpr Duration work_report_interval = 1s;

class CheckpointServer final : public ServerInterface {
 public:
  CheckpointServer(AgentInterface& agent, NodeId self, std::size_t node_count,
                   const DiskTimeouts& timeouts, const RoomSettings& room, const FolderUser& user);

  void adopt_process(ProcessId process, Descriptor socket) override;
  void submit(Operation operation, std::function<void(Reply)> on_reply) override;
  void use_folder(const std::string& name) override;
  void adopt_connection(NodeId peer, ChannelId channel, Descriptor socket, bool dialled) override;
  void on_eviction(NodeId node) override;
  void on_admission(NodeId node) override;
  void close() override;
  [[nodiscard]] Confirmed confirmed() const override;
  [[nodiscard]] Inventory inventory() const override;
  [[nodiscard]] PossibleCommits freeze_commits() override;
  void thaw_commits() override;
  [[nodiscard]] bool would_lose_version(std::span<const NodeId> lost) const override;
  [[nodiscard]] bool is_indispensable() const override { return is_indispensable_; }
  void try_room(const Load& load, std::function<void(bool)> done) override;
  void end_room_trial() override;
  void expect_ranks(std::optional<std::size_t> count) override;
  void on_ranks_placed(std::vector<checkpoints::Bequest> images) override;
  void begin_tentative_reservations() override { buffers_.begin_tentative_loans(); }
  [[nodiscard]] bool confirm_reservations() override { return buffers_.confirm_loans(); }
  [[nodiscard]] std::string spill_folder() const override { return buffers_.spill_folder(); }
  [[nodiscard]] bool is_relied_on() const override { return requests_.is_relied_on(); }

 private:
  void on_request(ProcessId process, Request request);
  void on_peer_message(NodeId from, PeerMessage message, Bytes payload);
  void handle(std::optional<ProcessId> requester, Operation operation,
              std::function<void(Reply)> respond);
  void send_on(ChannelId channel, NodeId to, PeerMessage message);
  void on_close(ProcessId process);
  void after_round();
  void step();
  void measure_capacity(const std::vector<Holding>& held);
  void carry_out(CommitProtocol::Effects effects);
  [[nodiscard]] Work current_work() const;
  void publish();
  [[nodiscard]] DecisionId cast_vote();

  AgentInterface& agent_;
  NodeId self_;
  Location location_;
  std::size_t worker_count_;
  EventLoop loop_;
  // Most rounds only pass blocks along chains, and need no step of the protocol.
  bool has_changed_ = false;
  Timer step_timer_{loop_, [this] { has_changed_ = true; }};
  View view_;
  CommitProtocol commit_;
  BufferPool buffers_;
  BlockPool blocks_;
  Holdings holdings_{
      self_, [this](const ShardKey& key) { loop_.post([this, key] { encoder_.on_damage(key); }); }};
  Peers peers_{self_,
               server_channel,
               view_,
               loop_,
               agent_,
               blocks_,
               std::bind_front(&CheckpointServer::on_peer_message, this)};
  Chains chains_{
      self_,
      view_,
      holdings_.gate(),
      worker_count_,
      {std::bind_front(&CheckpointServer::send_on, this), [this] { loop_.post([] {}); }}};
  Relay relay_{self_,
               holdings_,
               chains_,
               blocks_,
               std::bind_front(&Peers::send, &peers_),
               std::bind_front(&Encoder::keep_p, &encoder_)};
  ServerContext context_{self_,
                         loop_,
                         agent_,
                         view_,
                         commit_,
                         buffers_,
                         holdings_,
                         chains_,
                         workers_,
                         std::bind_front(&Peers::send, &peers_),
                         std::bind_front(&Intake::add, &intake_),
                         [this] { has_changed_ = true; }};
  Intake intake_{context_};
  Encoder encoder_{context_};
  Fetcher fetcher_{context_};
  Disk disk_;
  Flusher flusher_{context_, disk_,
                   [this](const ShardInfo& still) { requests_.folder_shards().distrust(still); }};
  Loader loader_;
  StoredPartsWatch stored_parts_{context_, disk_};
  RequestHandler requests_{context_, fetcher_, loader_, disk_, flusher_};
  std::map<ProcessId, ClientSocket> clients_;

  PressureWatch pressure_{context_};
  bool is_closed_ = false;
  std::optional<std::size_t> expected_ranks_;
  std::optional<std::uint64_t> room_;
  DecisionId room_measured_for_;
  std::optional<std::pair<Version, std::uint32_t>> capacity_measured_for_;  // And in which view.
  Work reported_work_;
  Timer work_timer_{loop_, [this] {
                      reported_work_ = current_work();
                      has_changed_ = true;
                    }};
  ProgressDisplay display_;
  std::optional<DiskWarnings> disk_warnings_;  // Empty if the ranks print them.

  mutable std::mutex published_mutex_;
  Confirmed confirmed_;
  Inventory inventory_;
  Layout voted_for_;
  std::uint64_t freezes_ = 0;  // How many were asked for, and up to which they have ended.
  std::uint64_t thawed_ = 0;
  std::atomic<bool> is_indispensable_ = false;
  std::vector<NodeId> evicted_;  // Used only on the agent's thread.

  // The threads come last, so that they end before anything that they use.
  Workers workers_;
  EventLoopThread thread_{
      loop_,
      "checkpoints",
      {[this] { after_round(); }, std::bind_front(&AgentInterface::on_failure, &agent_)}};
};

CheckpointServer::CheckpointServer(AgentInterface& agent, NodeId self, std::size_t node_count,
                                   const DiskTimeouts& timeouts, const RoomSettings& room,
                                   const FolderUser& user)
    : agent_(agent),
      self_(self),
      location_(room.location),
      worker_count_(Workers::count_for(room.core_count)),
      view_(node_count),
      commit_(self, view_, timeouts),
      buffers_(room),
      disk_(context_, timeouts, user, node_count),
      loader_(context_, disk_, node_count),
      workers_({self_, loop_, agent_, view_, holdings_, chains_,
                std::bind_front(&Encoder::keep_p, &encoder_)},
               worker_count_) {
  location_.node = self;
}

void CheckpointServer::adopt_process(ProcessId process, Descriptor socket) {
  loop_.post([this, process, held = std::make_shared<Descriptor>(std::move(socket))] {
    if (clients_.erase(process) > 0) on_close(process);
    clients_.try_emplace(process, loop_, agent_.waits(), std::move(*held),
                         std::bind_front(&CheckpointServer::on_request, this, process));
  });
}

void CheckpointServer::submit(Operation operation, std::function<void(Reply)> on_reply) {
  loop_.post([this, operation = std::move(operation), on_reply = std::move(on_reply)] {
    const auto proceed = [=, this] { handle(std::nullopt, operation, on_reply); };
    // The thread that a spill disk has stalled may be a worker.
    std::holds_alternative<TouchSpilled>(operation) ? workers_.after_all(proceed) : proceed();
  });
}

void CheckpointServer::use_folder(const std::string& name) {
  loop_.post([this] { disk_warnings_.emplace(); });
  submit(UseFolder{resolve_folder(name), name}, [](const Reply&) {});
}

void CheckpointServer::try_room(const Load& load, std::function<void(bool)> done) {
  loop_.post([this, load, done = std::move(done)] {
    if (commit_.watermarks().folder_takes_images) return done(buffers_.has_memory_for_ranks(load));
    const std::size_t node_count = std::max<std::size_t>(view_.live().size() - 1, 1);
    const bool fits =
        buffers_.try_room(room_after_departure(load, node_count, commit_.watermarks()));
    if (fits || !disk_.has_folder() || !buffers_.has_memory_for_ranks(load)) return done(fits);
    requests_.folder_shards().check(
        load.bytes + (node_count - 1) * load.others_bytes_max,
        [done](const Reply& reply) { done(reply.response.failure_text.empty()); });
  });
}

void CheckpointServer::end_room_trial() {
  loop_.post([this] { std::ignore = buffers_.try_room(0); });
}

void CheckpointServer::expect_ranks(std::optional<std::size_t> count) {
  loop_.post([this, count] {
    expected_ranks_ = count;
    has_changed_ = true;
  });
}

void CheckpointServer::on_ranks_placed(std::vector<checkpoints::Bequest> images) {
  loop_.post([this, images = std::move(images)] {
    commit_.on_ranks_placed(images);
    has_changed_ = true;
  });
}

void CheckpointServer::adopt_connection(NodeId peer, ChannelId channel, Descriptor socket,
                                        bool dialled) {
  loop_.post([=, this, held = std::make_shared<Descriptor>(std::move(socket))] {
    if (channel != server_channel)
      return workers_.adopt_connection(channel, peer, std::move(*held), dialled);
    peers_.adopt_connection(peer, std::move(*held), dialled);
  });
}

void CheckpointServer::on_eviction(NodeId node) {
  if (node == self_) return;  // The agent is about to exit.
  evicted_.push_back(node);
  loop_.post([this, node] {
    {
      const auto closed = holdings_.gate().close();
      view_.evict(node);
    }
    workers_.on_eviction(node);
    peers_.on_eviction(node);
    chains_.on_eviction(node);
    fetcher_.on_eviction(node);
    requests_.on_eviction(node);
    disk_.on_eviction(node);
    has_changed_ = true;
  });
}

void CheckpointServer::on_admission(NodeId node) {
  loop_.post([this, node] {
    {
      const auto closed = holdings_.gate().close();
      view_.admit(node);
    }
    disk_.on_admission();
    has_changed_ = true;
  });
}

// A round of the loop comes first, in which the processes' last requests are read.
void CheckpointServer::close() {
  const auto report = [this] { is_closed_ = has_changed_ = true; };
  loop_.post([=, this] { loop_.post([=, this] { intake_.when_done(report); }); });
}

void CheckpointServer::on_request(ProcessId process, Request request) {
  const auto respond = [this, process, id = request.id](Reply reply) {
    reply.response.request_id = id;
    if (const auto client = clients_.find(process); client != clients_.end()) {
      client->second.send(reply);
    }
  };
  handle(process, std::move(request.operation), respond);
}

// A request waits until the shards that were published before it are hashed. Those that ranks are
// parked for need not: a Publish, a Borrow, and the agent's Reserve.
void CheckpointServer::handle(std::optional<ProcessId> requester, Operation operation,
                              std::function<void(Reply)> respond) {
  const bool is_urgent = std::holds_alternative<Publish>(operation) ||
                         std::holds_alternative<Borrow>(operation) ||
                         (!requester && std::holds_alternative<Reserve>(operation));
  auto action = [this, requester, operation = std::move(operation),
                 respond = std::move(respond)]() mutable {
    requests_.handle(requester, std::move(operation), std::move(respond));
    has_changed_ = true;
  };
  is_urgent ? action() : intake_.when_done(std::move(action));
}

void CheckpointServer::on_close(ProcessId process) {
  intake_.when_done([this, process] { requests_.on_close(process); });
}

void CheckpointServer::send_on(ChannelId channel, NodeId to, PeerMessage message) {
  if (channel != server_channel) return workers_.send(channel, to, std::move(message));
  loop_.post([this, to, message = std::move(message)] { peers_.send(to, message, {}); });
}

void CheckpointServer::on_peer_message(NodeId from, PeerMessage message, Bytes payload) {
  has_changed_ |=
      std::visit([]<typename Message>(const Message&) { return !PartOfSum<Message>; }, message);
  const Overloaded visitor{
      [&](PartOfSum auto&) { relay_.on_message(from, std::move(message), std::move(payload)); },
      [&](ColumnReady& column) { encoder_.on_column(std::move(column)); },
      [&](PartnerReady& notice) { encoder_.on_partner(notice); },
      [&](Describe& question) { peers_.send(from, holdings_.describe(question), {}); },
      [&](Description& answer) { fetcher_.on_description(from, answer); },
      [&](Recheck& request) { requests_.recheck(request.version); },
      [&](Report& report) {
        if (report.is_valid()) commit_.on_report(from, std::move(report));
      },
      [&](Watermarks& watermarks) {
        if (watermarks.is_valid()) commit_.merge(watermarks);
      },
      [&](ForwardedList& request) {
        intake_.when_done([=, this] { requests_.on_forwarded(from, request); });
      },
      [&](Response& response) { requests_.on_response(std::move(response)); }};
  std::visit(visitor, message);
}

void CheckpointServer::after_round() {
  chains_.advance();
  // Watermarks that contradict each other may never settle, and requests and evictions must still
  // get through.
  constexpr int steps_per_round = 64;
  for (int count = 0; count < steps_per_round && std::exchange(has_changed_, false); ++count) {
    step();
    chains_.advance();
  }
  if (has_changed_) step_timer_.start(Clock::now());
  pressure_.advance();
  if (!work_timer_.running() && (current_work() != Work{} || reported_work_ != Work{})) {
    work_timer_.start(work_report_interval);
  }
  std::erase_if(clients_, [this](const auto& client) {
    if (client.second.closed()) on_close(client.first);
    return client.second.closed();
  });
}

void CheckpointServer::step() {
  const Watermarks& watermarks = commit_.watermarks();
  disk_.use_folder(watermarks.folder, false);
  loader_.advance();
  stored_parts_.advance(loader_.layout());  // Before the flusher's slow removals.
  flusher_.advance();
  agent_.on_writing(flusher_.is_writing());
  holdings_.drop_obsolete(watermarks);
  peers_.withdraw_obsolete(watermarks);
  relay_.drop_obsolete(watermarks);
  workers_.withdraw_obsolete(watermarks);
  const Version& to_restore =
      watermarks.is_searching() ? watermarks.loading.flush.version : watermarks.newest_safe();
  buffers_.set_aside_for_ranks(
      expected_ranks_ ? holdings_.estimate_memory_of(to_restore, *expected_ranks_) : 0);
  if (watermarks.is_short_of_memory) buffers_.narrow_margin();
  fetcher_.advance();
  encoder_.advance();
  // Before any other node can learn what this node holds. Requests are answered only now, so that a
  // process which hears of a confirmation finds the buffers of the older version free.
  publish();
  requests_.advance();

  Progress own{.held = holdings_.report(),
               .encoded = cast_vote(),
               .failed_adoption = fetcher_.failed_adoption(),
               .flush = flusher_.progress(),
               .work = reported_work_,
               .is_closed = is_closed_};
  const bool has_racks = location_.rack != 0 || watermarks.encoding.racks != Racks();
  if (has_racks) measure_capacity(own.held);
  if (has_racks || needs_locations(watermarks, view_)) own.locations = {location_};
  loader_.report(own);
  if (own.encoded && std::exchange(room_measured_for_, own.encoded) != own.encoded)
    room_ = buffers_.tight_limit();
  if (room_) own.rooms = {{self_, *room_}};
  carry_out(commit_.step(Clock::now(), time_of_day(), std::move(own)));
}

// The root needs it with the first shard of each version, and again when ranks move.
void CheckpointServer::measure_capacity(const std::vector<Holding>& held) {
  Version newest = commit_.watermarks().committed.version();
  for (const Holding& holding : held) newest = std::max(newest, holding.version);
  const std::pair occasion(newest, view_.number());
  if (std::exchange(capacity_measured_for_, occasion) == occasion) return;
  const auto [memory, disk] = buffers_.capacity(Margin::wide);
  location_.room = memory + disk;
}

void CheckpointServer::carry_out(CommitProtocol::Effects effects) {
  // First, so that the log never shows a consequence before its cause.
  for (LogEvent& event : effects.events) {
    if (event.kind == rack_warning) agent_.print(event.cause);
    agent_.log(std::move(event));
  }
  if (effects.report) peers_.send(effects.report->first, std::move(effects.report->second), {});
  for (const NodeId child : effects.send_watermarks_to)
    peers_.send(child, commit_.watermarks(), {});
  if (effects.step_again && *effects.step_again <= Clock::now()) {
    has_changed_ = true;
  } else if (effects.step_again) {
    step_timer_.start(*effects.step_again);
  }
  if (disk_warnings_) {
    for (std::string& warning : disk_warnings_->update(commit_.watermarks())) {
      if (!view_.parent(self_)) agent_.print(std::move(warning));
    }
  }
  if (!effects.work_of_job) return;
  for (auto& line : display_.update(Clock::now(), *effects.work_of_job, commit_.watermarks())) {
    const std::string name =
        line.version ? fmt::format("checkpoint {}", line.version.label) : "a checkpoint";
    if (line.is_for_user) agent_.print(name + " " + line.text);
    if (line.version) agent_.log(checkpoint_event(line.version, "progress", "it " + line.text));
  }
}

Work CheckpointServer::current_work() const {
  Work work = chains_.work();
  (commit_.watermarks().is_searching() ? work.to_restore : work.to_write) += disk_.bytes_left();
  return work;
}

void CheckpointServer::publish() {
  const Watermarks& watermarks = commit_.watermarks();
  if (confirmed_.in_memory.version != watermarks.in_memory.version) buffers_.age();
  Inventory inventory{watermarks.committed, holdings_.shards_of(watermarks.committed.version()),
                      stored_parts_.parts()};
  const auto renew = [](Confirmation& known, const Version& version) {
    if (known.version != version) known = {version, time_of_day()};
  };
  // Images that go to the folder need no room in the store.
  is_indispensable_ = !watermarks.folder_takes_images &&
                      std::ranges::count(watermarks.crowding.indispensable, self_) > 0;
  const std::lock_guard lock(published_mutex_);
  inventory_ = std::move(inventory);
  const Version& before = confirmed_.in_memory.version;
  if (before != watermarks.in_memory.version) ++confirmed_.count;
  if (before.label != watermarks.in_memory.version.label) ++confirmed_.label_changes;
  renew(confirmed_.in_memory, watermarks.in_memory.version);
  renew(confirmed_.on_disk, watermarks.on_disk.version);
  confirmed_.pace.observe(Clock::now(), watermarks);
  confirmed_.aged = watermarks.aged_flushes();
  confirmed_.oldest_needed = watermarks.fallbacks.flushes.empty()
                                 ? watermarks.newest_on_disk().version
                                 : watermarks.fallbacks.flushes.front().version;
  confirmed_.has_folder = !watermarks.folder.empty();
  confirmed_.footprint = footprint_of(holdings_, watermarks.in_memory.version);
  confirmed_.folder_takes_images = watermarks.folder_takes_images;
  confirmed_.last = watermarks.last;
  confirmed_.committed = watermarks.committed.version();
  confirmed_.published =
      watermarks.is_abandoned(watermarks.published) ? Version{} : watermarks.published;
  confirmed_.is_closed = watermarks.is_closed;
  confirmed_.has_finished = watermarks.has_finished;
  confirmed_.flush_failure = watermarks.flush_failure;
}

// To report that a layout is encoded is to vote for its commit.
DecisionId CheckpointServer::cast_vote() {
  const DecisionId encoded = encoder_.encoded();
  const Layout& encoding = commit_.watermarks().encoding;
  const std::lock_guard lock(published_mutex_);
  if (encoded == encoding.id && encoded != voted_for_.id && thawed_ == freezes_)
    voted_for_ = encoding;
  return encoded == voted_for_.id ? encoded : DecisionId{};
}

PossibleCommits CheckpointServer::freeze_commits() {
  const std::lock_guard lock(published_mutex_);
  ++freezes_;
  return {inventory_.committed, voted_for_};
}

void CheckpointServer::thaw_commits() {
  // On the server's thread, so that it has first learned of the evictions that ended the freeze.
  loop_.post([this, freezes = freezes_] {
    thawed_ = freezes;
    has_changed_ = true;
  });
}

Inventory CheckpointServer::inventory() const {
  const std::lock_guard lock(published_mutex_);
  return inventory_;
}

Confirmed CheckpointServer::confirmed() const {
  const std::lock_guard lock(published_mutex_);
  return confirmed_;
}

bool CheckpointServer::would_lose_version(std::span<const NodeId> lost) const {
  return !ParitySets(inventory().committed).can_restore([&](NodeId node) {
    return std::ranges::count(lost, node) == 0 && std::ranges::count(evicted_, node) == 0;
  });
}

}  // namespace

std::unique_ptr<ServerInterface> start_server(AgentInterface& agent, NodeId self,
                                              std::size_t node_count, const DiskTimeouts& timeouts,
                                              const RoomSettings& room, const FolderUser& user) {
  return std::make_unique<CheckpointServer>(agent, self, node_count, timeouts, room, user);
}

}  // namespace tocsin::store
