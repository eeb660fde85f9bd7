#include "agent/checkpoint_server_host.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "agent/network/endpoint.hpp"
#include "agent/protect/case_marking.hpp"
#include "agent/protect/folder_watch.hpp"
#include "agent/topics.hpp"
#include "base/checksum.hpp"
#include "base/copy_bytes.hpp"
#include "base/image_folder.hpp"
#include "board/brake.hpp"
#include "store/placement/image_files.hpp"
#include "store/server.hpp"

namespace tocsin::agent {
namespace {

constexpr Duration spill_check_interval = 1s;

checkpoints::Location location_of(const AgentSettings& settings) {
  SocketAddress address = settings.nodes[index_of(settings.self)].address;
  address.set_port(0);
  const std::uint64_t address_hash = checksum(bytes_of(address.storage).first(address.length));
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return {settings.self, boot.empty() ? address_hash : checksum(std::as_bytes(std::span(boot))),
          address_hash, settings.checkpoint_room.location.place,
          settings.rack.empty() ? 0 : checksum(std::as_bytes(std::span(settings.rack))) | 1};
}

// A host that has booted again may now run a node of this very job, at the old port.
bool is_other_job_at(const std::vector<NodeAddress>& nodes, const std::string& endpoint) {
  const auto is_there = [&](const NodeAddress& node) {
    return endpoint_of(node.address) == endpoint;
  };
  return std::ranges::none_of(nodes, is_there) && is_listening_at(endpoint);
}

}  // namespace

// A thread that is stuck in the disk could not be joined. The process is about to exit.
CheckpointServerHost::~CheckpointServerHost() {
  if (awaits_answer_ && silence_ >= context_.settings.outage_timeout)
    std::ignore = server_.release();
}

// The server reads and writes spilled buffers on its own thread. While it is stuck no checkpoint of
// the job is confirmed.
void CheckpointServerHost::check_spill_disk() {
  spill_timer_.start(spill_check_interval);
  const std::string folder = server_->spill_folder();
  if (folder.empty()) return;
  if (!awaits_answer_.exchange(true)) {
    silence_ = {};
    spill_wait_.reset();
    return server_->submit(store::TouchSpilled{},
                           [this](const store::Reply&) { awaits_answer_ = false; });
  }
  silence_ += spill_check_interval;
  if (!spill_wait_) {
    spill_wait_ = context_.waits.add(WaitKind::disk, "the disk, to keep checkpoints in " + folder,
                                     Clock::now() - silence_);
  }
  if (silence_ >= context_.settings.outage_timeout) {
    is_salvaging_ = false;
    leave_(Error("the disk of its spill folder " + folder +
                 " has not answered within --outage-timeout"));
  }
}

void CheckpointServerHost::on_eviction(NodeId node) {
  server_ ? server_->on_eviction(node) : changes_before_start_.push_back({node, false});
}

void CheckpointServerHost::on_admission(NodeId node) {
  server_ ? server_->on_admission(node) : changes_before_start_.push_back({node, true});
}

void CheckpointServerHost::salvage() {
  if (!server_) return;
  is_salvaging_ = true;
  server_->submit(store::Salvage{}, [this](const store::Reply&) {
    context_.loop.post([this] { is_salvaging_ = false; });
  });
}

void CheckpointServerHost::on_held_lock(const protocol::Announcement& announcement) {
  const std::lock_guard lock(held_locks_mutex_);
  if (const auto name = wire::decode<std::string>(announcement.payload)) held_locks_.insert(*name);
}

std::set<std::string> CheckpointServerHost::pool_held_locks(const std::set<std::string>& held) {
  const std::lock_guard lock(held_locks_mutex_);
  for (const std::string& name : held) {
    if (!held_locks_.insert(name).second) continue;
    context_.loop.post([this, payload = wire::encode(name)] {
      context_.node.announce(
          {{static_cast<std::uint8_t>(Topic::held_lock), checksum(payload)}, payload});
    });
  }
  return held_locks_;
}

std::optional<store::PossibleCommits> CheckpointServerHost::set_commits_frozen(bool are_frozen) {
  const bool were_frozen = std::exchange(are_commits_frozen_, are_frozen);
  if (are_frozen) return server_ ? server_->freeze_commits() : store::PossibleCommits{};
  if (were_frozen && server_ && !is_retired_) server_->thaw_commits();
  return std::nullopt;
}

void CheckpointServerHost::dial_server(NodeId node, store::ChannelId channel) {
  context_.loop.post([=, this] { connections_.dial(node, CheckpointServerLink{channel}); });
}

void CheckpointServerHost::on_link_stalled(NodeId node, Instant since) {
  context_.loop.post(
      [this, node, since] { context_.node.report_stalled_link(Clock::now(), node, since); });
}

void CheckpointServerHost::log(LogEvent event) { context_.log.record(std::move(event)); }

void CheckpointServerHost::print(std::string text) {
  context_.loop.post([this, text = std::move(text)] { context_.print(text); });
}

// Under --protect the tracer sees each write that fails, and repeats it. Otherwise nobody can tell
// whether one did. The job then stops at once, while every checkpoint on disk is older than the
// loss, so that a job which resumes from one writes that output again.
void CheckpointServerHost::on_disk_filled(const store::Version& version,
                                          const std::string& failure) {
  if (context_.settings.protect) return;
  const std::string text = fmt::format(
      "the job stopped because its output may be short: checkpoint {} filled a disk that had shown "
      "room for it, as happens under a quota ({})\n"
      "  Any write of the program to that disk may have failed too. Make room for two checkpoints, "
      "or move their folder to another disk, and run the job again. It will go on from before "
      "this.",
      version.label, failure);
  context_.loop.post([this, text] { stop_job_(filled_disk_ = text); });
}

// Posted, so that the agent sees the end of a write only after the stop that it has caused.
void CheckpointServerHost::on_writing(bool is_writing) {
  if (posted_is_writing_.exchange(is_writing) != is_writing)
    context_.loop.post([this, is_writing] { is_writing_ = is_writing; });
}

void CheckpointServerHost::on_failure(const Error& error) {
  context_.loop.post([this, error] { leave_(error); });
}

store::ServerInterface& CheckpointServerHost::server() {
  if (!server_) {
    const AgentSettings& settings = context_.settings;
    store::DiskTimeouts timeouts{.outage = settings.outage_timeout};
    if (settings.stall_timeout)
      timeouts.slow = std::min(timeouts.slow, *settings.stall_timeout / 3);
    const auto watch =
        has_checkpoint_folder(settings)
            ? std::make_shared<FolderWatch>(*settings.protect, settings.job, settings.self)
            : nullptr;
    const store::FolderUser user{
        .job = settings.job,
        .checked_folder = settings.protect ? settings.protect->checked_folder : "",
        .on_held =
            [protect = settings.protect, job = settings.job] {
              return protect && !protect->folder.empty() ? mark_case(*protect, job) : "";
            },
        .before_write =
            [protect = settings.protect, job = settings.job, watch] {
              if (!watch) return;
              renew_case(*protect, job);
              watch->before_write();
            },
        .on_renewal =
            [watch](bool is_last) {
              if (watch) watch->on_renewal(is_last);
            },
        .on_refusal =
            [this](const std::string& text) {
              context_.loop.post([this, text] { stop_job_(text); });
            },
        .pool_held_locks = std::bind_front(&CheckpointServerHost::pool_held_locks, this),
        // A job on one machine has addresses that mean something else on every other.
        .endpoint = settings.sigterm_leaves
                        ? endpoint_of(settings.nodes[index_of(settings.self)].address)
                        : "",
        .is_listening = std::bind_front(is_other_job_at, settings.nodes)};
    store::RoomSettings room = settings.checkpoint_room;
    room.nodes_on_machine = settings.nodes_on_machine;
    room.core_count = (settings.usable_cores - 1) / settings.nodes_on_machine + 1;
    room.last_resort_folder = user.checked_folder;
    room.drafts = fmt::format("{}/{}", image_folder_name,
                              store::ImageFiles::drafts_of(settings.job, settings.self));
    room.move_patience = settings.outage_timeout;
    room.has_brake = board::brake::is_connected();
    room.location = location_of(settings);
    server_ =
        store::start_server(*this, settings.self, settings.founder_count(), timeouts, room, user);
    for (const auto& [node, is_admission] : std::exchange(changes_before_start_, {}))
      is_admission ? server_->on_admission(node) : server_->on_eviction(node);
    if (are_commits_frozen_) std::ignore = server_->freeze_commits();
    spill_timer_.start(spill_check_interval);
  }
  return *server_;
}

}  // namespace tocsin::agent
