#include "store/disk/loader.hpp"

#include "protocol/checkpoints/onlooker.hpp"
#include "store/disk/part_format.hpp"

namespace tocsin::store {
namespace {

DeltaReader open_part(Disk::Access& access, const Flush& flush, NodeId seat) {
  return DeltaReader(
      [&access, flush, seat](PartFile which, std::uint64_t offset, std::span<std::byte> bytes) {
        if (access.thread.stop_requested()) throw Error("the job is over");
        access.folder.read_at(flush, seat, offset, bytes, which);
      });
}

}  // namespace

void Loader::advance() {
  const Watermarks& watermarks = context_.watermarks();
  const bool is_new_order = std::exchange(order_, watermarks.loading.id) != watermarks.loading.id;
  if (watermarks.is_searching()) {
    if (std::exchange(search_, watermarks.search.id) != watermarks.search.id) list(search_);
    if (is_new_order) load(watermarks.loading);
  }
  const History& history = watermarks.history;
  if (watermarks.history_settled == history.revision && revision_ != history.revision)
    record(history);
}

void Loader::report(Progress& progress) const {
  const Watermarks& watermarks = context_.watermarks();
  const bool is_stalled = disk_.slowness() && disk_.slowness()->is_stalled;
  progress.source_check = is_stalled ? SourceCheck::failed : source_check_;
  if (!watermarks.is_searching() && !watermarks.is_recording()) return;
  DiskReport& report = progress.disks.emplace_back(report_);
  report.is_stalled = is_stalled;
  if (report.is_stalled) report.failure = disk_.outage();
  if (is_onlooker_) report.history_accepted = checkpoints::abstention;
  if (!watermarks.history.needs_consent) report.history_accepted = watermarks.history.revision;
  progress.loaded_layout = {order_, layout_};
}

void Loader::list(Stamp search) {
  report_.flushes.clear();
  report_.branches.clear();
  report_.failure.clear();
  if (!disk_.has_folder()) {
    report_.listed = search;
    return;
  }
  disk_.cancel(list_task_);
  const auto found = std::make_shared<Folder::Contents>();
  list_task_ = disk_.run(
      "look for checkpoints in",
      [found](Disk::Access& access) {
        *found = access.folder.list();
        if (found->older_format.empty()) return;
        throw Error(std::exchange(*found, {}).older_format +
                    " is in the format of an older version of Tocsin: finish that job with that "
                    "version, or use another folder");
      },
      [this, search, found](const std::string& failure) {
        report_.listed = search;
        report_.flushes = std::move(found->flushes);
        report_.branches = std::move(found->branches);
        report_.failure = failure;
      });
}

void Loader::load(const LoadOrder& order) {
  disk_.cancel(load_task_);
  report_.seats.clear();
  layout_ = {};
  std::vector<NodeId> seats;
  for (const auto& [seat, host] : order.seats) {
    if (host == context_.self) seats.push_back(seat);
  }
  if (seats.empty()) return;

  // The task may outlive this object, so it uses `this` only in callbacks that it posts.
  auto task = [this, id = order.id, flush = order.flush, with_parity = order.with_parity, seats,
               buffers = context_.buffers,
               held = context_.holdings.shards_of(order.flush.version)](Disk::Access& access) {
    const DiskThread::Context& thread = access.thread;
    for (const NodeId node : seats) {
      DeltaReader part = open_part(access, flush, node);
      const PartReader reader{
          .read_at = std::bind_front(&DeltaReader::read_at, &part),
          .buffers = buffers,
          .skipped = held,
          .with_parity = with_parity,
          .on_size =
              [&](std::uint64_t size) { access.bytes_left = static_cast<std::int64_t>(size); },
          .on_shard =
              [&](Shard shard) {
                thread.post([this, shard = std::move(shard)] { context_.holdings.add(shard); });
              },
          .on_damage =
              [&](const std::string& problem) {
                const std::string cause =
                    access.folder.path_of(flush, node).string() + ": " + problem;
                thread.post([this, flush, cause] { context_.log_bad_copy(flush.version, cause); });
              }};
      try {
        if (auto seat = reader.read(flush, node)) {
          thread.post([this, id, seat = std::move(*seat)] { on_seat(id, seat); });
        }
      } catch (const NoRoom& problem) {
        const std::string reason = problem.what();
        return thread.post(
            [this, flush, reason] { context_.holdings.refuse(flush.version, reason); });
      }
    }
  };
  load_task_ = disk_.run("read a checkpoint from", std::move(task),
                         [this, id = order.id](const std::string& failure) {
                           report_.loaded = id;
                           if (!failure.empty()) report_.failure = failure;
                         });
}

void Loader::record(const History& history) {
  revision_ = history.revision;
  const auto done = [this, revision = history.revision](const std::string& failure) {
    report_.history_recorded = revision;
    report_.record_failure = failure;
  };
  if (!disk_.has_folder()) {
    source_check_ = SourceCheck::failed;
    return done("");
  }
  disk_.run(
      "note which checkpoint the job goes on from in",
      [history](Disk::Access& access) { access.folder.record_history(history); }, done);
  if (history.source_check_view) check_source();
  if (history.newest().restored != 0 || context_.watermarks().written) return;
  // The job does not wait for this record, which only a salvage needs.
  disk_.run("note the start of the run in",
            [start = checkpoints::start_of_run(history.newest().next), self = context_.self,
             view = context_.view](Disk::Access& access) {
              access.folder.record_start(start, self, view);
            });
}

void Loader::check_source() {
  const auto task = [known = context_.watermarks(), self = context_.self](Disk::Access& access) {
    const Flush& source = known.history.source;
    access.folder.remove_left_overs(known);  // As a flush would.
    if (known.loading.flush != source ||
        access.folder.examine(source).counted_parts() < known.history.source_parts.count)
      throw Error("it is not all in this folder");
    for (const auto& [seat, host] : known.loading.seats) {
      if (host != self) continue;
      DeltaReader part = open_part(access, source, seat);
      verify_part(std::bind_front(&DeltaReader::read_at, &part), source, seat);
      access.folder.sync_part(source, seat);
    }
  };
  disk_.run("read a checkpoint from", task, [this](const std::string& failure) {
    source_check_ = failure.empty() ? SourceCheck::passed : SourceCheck::failed;
  });
}

void Loader::on_seat(const DecisionId& order, Seat seat) {
  if (order != order_) return;
  report_.seats.push_back(seat.node);
  layout_ = seat.layout;
  context_.holdings.add_loaded(std::move(seat));
}

}  // namespace tocsin::store
