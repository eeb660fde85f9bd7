// restore() of image.hpp: the new process's half. arrival.hpp has the other.
#include <asm/prctl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <map>
#include <memory>

#include "base/trusted_links.hpp"
#include "snapshot/image/arrival.hpp"
#include "snapshot/image/diversion.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/inspection.hpp"
#include "snapshot/image/mapped_files.hpp"
#include "snapshot/image/open_again.hpp"
#include "snapshot/image/parking.hpp"
#include "snapshot/image/protection_keys.hpp"
#include "snapshot/image/restore_descriptors.hpp"
#include "snapshot/image/restore_locks.hpp"
#include "snapshot/image/restore_memory.hpp"
#include "snapshot/image/staged_memory.hpp"
#include "snapshot/image/vdso.hpp"

namespace tocsin::image {
namespace {

// The saved process may have raised these, and sets its own again once it is in place.
void raise_soft_limits() {
  for (const int resource : {RLIMIT_AS, RLIMIT_DATA, RLIMIT_FSIZE, RLIMIT_NOFILE}) {
    rlimit limit{};
    ::getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(resource, &limit);
  }
}

// The node's other ranks extend the file at the same time, so a truncation could shorten it.
void extend_node_memory(const Description& image, int file) {
  off_t end = 0;
  for (const Region& region : image.regions) {
    if (region.kind == Region::Kind::of_node)
      end = std::max(end, static_cast<off_t>(region.file_offset + region.range.size()));
  }
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  if (end > 0 && (std::cmp_greater(end, limit.rlim_cur) || ::fallocate(file, 0, end - 1, 1) != 0))
    throw HostMismatch("there is no room for its shared memory");
}

// Leaves only the two `areas`. The vDSO waits at `shelter` in one of them, and stays there if it
// has no other place.
void add_clearing_steps(Script& script, std::array<Range, 2> areas, Vdso& vdso,
                        std::uint64_t shelter, std::optional<std::uint64_t> vdso_place) {
  vdso.add_move_steps(script, shelter);
  script.begin("unmap the new process's memory");
  std::ranges::sort(areas, {}, &Range::start);
  for (const Range gap : {Range{0, areas[0].start}, Range{areas[0].end, areas[1].start},
                          Range{areas[1].end, address_space_end}}) {
    if (gap.size() > 0) script.call(SYS_munmap, {gap.start, gap.size()});
  }
  if (vdso_place) vdso.add_move_steps(script, *vdso_place);
}

}  // namespace

void restore(Source source, std::uint64_t offset, std::span<const int> passed,
             const Relatives& relatives, const LoadedRegions* staged) {
  TOCSIN_ASSERT(system_call(SYS_gettid) == real_pid());
  if (start.pid == 0) note_start();
  raise_soft_limits();
  const int file = source.image;
  Description image = Description::read(file, offset);
  check_processor(image, start.processor);
  allocate_keys(image.header.protection_keys);

  std::optional<StagedMemory> staged_here;
  if (staged == nullptr || staged->area().size() == 0) {
    staged = &staged_here.emplace(image);
    if (!staged_here->load(source)) throw Error("the process image is malformed (its pages)");
  }

  DescriptorTable descriptors(image, file, relatives.pids);
  const auto on_heap = std::make_unique<Arrival>();  // The program's stack may be small.
  Arrival& arrival = *on_heap;
  for (const int descriptor : passed) arrival.passed.push_back(descriptors.keep(descriptor));
  // Each mapped file, the open files that regions have in common with relatives, and then the
  // files that have the pages.
  std::vector<int> sources = open_mapped_files(image, descriptors, relatives.memories);
  std::map<int, int> kept_origins;
  for (const auto& [region, descriptor] : relatives.origins) {
    const auto [kept, is_new] = kept_origins.try_emplace(descriptor);
    if (is_new) kept->second = sources.emplace_back(descriptors.keep(descriptor));
    image.regions.at(region).descriptor = kept->second;
  }
  const int plain_pages = sources.emplace_back(descriptors.keep(file));
  const int unpacked_pages =
      sources.emplace_back(descriptors.keep(unpack_unstaged(image, source, *staged).get()));
  extend_node_memory(image, source.node_memory);
  const int node_memory =
      source.node_memory < 0 ? -1 : sources.emplace_back(descriptors.keep(source.node_memory));
  for (const auto& [number, descriptor] : relatives.opened) descriptors.adopt(number, descriptor);
  descriptors.open_all();
  arrival.start = start;
  arrival.pids.assign(relatives.pids.begin(), relatives.pids.end());
  const std::string folder = present_place_of(image.text(image.header.working_folder));
  const std::string action = fmt::format("work in {} again", folder);
  const auto open_folder = [&] { return open_folder_by_trusted_links(folder).release(); };
  checked(::fchdir(Descriptor(checked(look_up_afresh(folder, open_folder), action)).get()), action);

  Vdso vdso;
  if (can_divert())
    arrival.clock_shifts = relatives.clock_shifts.value_or(shifts_from(image.header.clocks));
  // Clocks can be shifted only in a vDSO that is redirected.
  const std::optional<std::uint64_t> vdso_place =
      arrival.clock_shifts == ClockValues{} ? vdso.place_in(image, file) : std::nullopt;
  const std::uint64_t script_size = round_up_to_page(
      Script::fixed_size + 4 * page_size + sizeof arrival + size_of_memory_steps(image) +
      size_of_lock_steps(image) + std::span(image.blocks).size_bytes() +
      sources.size() * sizeof(Script::Step));
  const Range area = reserve_common_gap({&image, 1}, script_size + vdso.size());
  checked(raw::call<SYS_mmap, long>(area.start, area.size(), PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0),
          "map memory for restoring a process");
  arrival.script_area = {area.start, area.start + script_size};
  arrival.keeps_vdso = vdso_place.has_value();

  Script script(arrival.script_area);
  const std::uint64_t blocks = script.keep(std::as_bytes(std::span(image.blocks)));
  arrival.blocks = {reinterpret_cast<const Block*>(blocks), image.blocks.size()};
  add_clearing_steps(script, {area, staged->area()}, vdso, arrival.script_area.end, vdso_place);
  add_memory_steps(script, image,
                   {plain_pages, sources, descriptors.lowest_unused(), arrival.keeps_vdso, staged,
                    unpacked_pages, node_memory});
  for (const int each : sources) script.call_and_ignore_result(SYS_close, {as_argument(each)});
  add_lock_steps(script, image);
  script.begin("set the thread pointer");
  script.call(SYS_arch_prctl, {ARCH_SET_FS, image.header.thread_pointer});
  arrival.start.vdso = vdso.code();
  arrival.block_keys = image.header.block_keys;
  const std::uint64_t argument = script.keep(std::as_bytes(std::span(&arrival, 1)));

  // Libraries' constructors may have started threads. One may die holding the allocator's lock, so
  // nothing is allocated from here on.
  set_blocked(all_signals);
  end_other_threads();
  descriptors.install();
  detach_thread_storage();
  script.run(image.header.entry, argument);
}

}  // namespace tocsin::image
