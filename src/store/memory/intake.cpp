#include "store/memory/intake.hpp"

#include "store/memory/compression.hpp"

namespace tocsin::store {

void Intake::add(Shard shard) {
  if (!shard.block_checksums.empty()) return finish(std::move(shard));
  if (shard.buffer) context_.buffers.trim(*shard.buffer, shard.info.size);
  if (!shard.loan && shard.info.size <= block_size) {
    shard.hash();
    return finish(std::move(shard));
  }
  ++unfinished_;
  const auto shared = std::make_shared<Shard>(std::move(shard));
  const auto prepare = [shared, buffers = context_.buffers] {
    shared->hash();
    if (shared->buffer) compress_if_worthwhile(*shared, buffers);
  };
  context_.workers.run(prepare, [this, shared] {
    hashed_.push_back(std::move(*shared));
    if (--unfinished_ > 0) return;
    for (Shard& hashed : std::exchange(hashed_, {})) finish(std::move(hashed));
    for (; unfinished_ == 0 && !waiting_.empty(); waiting_.pop_front()) waiting_.front()();
  });
}

void Intake::when_done(std::function<void()> action) {
  unfinished_ == 0 ? action() : waiting_.push_back(std::move(action));
}

void Intake::finish(Shard shard) {
  if (!shard.buffer && !shard.loan)
    return context_.report_lost(shard.info.key, "its keeper was killed");
  // A process that was killed for a rollback may have its last request read after the rollback.
  if (!context_.watermarks().comes_too_late(shard.info.key.version))
    context_.holdings.add(std::move(shard));
  context_.note_change();
}

}  // namespace tocsin::store
