// What the kernel knows of a thread, beyond its registers and its signal mask.
#pragma once

#include <linux/futex.h>
#include <sched.h>
#include <ucontext.h>

#include <array>
#include <atomic>
#include <csignal>

#include "snapshot/image/processor_time.hpp"
#include "snapshot/image/range.hpp"
#include "snapshot/image/signals.hpp"
#include "snapshot/image/thread_settings.hpp"

namespace tocsin::image {

// It lives on the stack that its thread runs on, while that thread is parked or saving.
struct Thread {
  // What a parked thread is to do.
  enum Order : std::uint8_t { stay, hold_own_signals, requeue_own_signals, go_on };

  // Only the thread itself calls these two.
  void save();
  void restore(bool keeps_cores);

  // The id in the C library's record of the thread, and so in the locks that the thread holds.
  [[nodiscard]] pid_t known_id() const { return id_address != nullptr ? *id_address : saved_id; }

  [[nodiscard]] pid_t real_id() const { return restored_id != 0 ? restored_id : saved_id; }

  // Where the kernel notes the core that the thread runs on.
  [[nodiscard]] Range rseq_pages() const;

  ucontext_t context;  // Where a restored thread goes on.
  Thread* next = nullptr;
  std::atomic<std::uint32_t> order = stay;

  pid_t saved_id = 0;
  pid_t restored_id = 0;
  std::uint64_t thread_pointer = 0;
  pid_t* id_address = nullptr;
  robust_list_head* robust_list = nullptr;
  bool has_rseq = false;
  bool uses_amx = false;
  int fatal_signal = 0;  // If the thread was in the program's handler of one.
  stack_t signal_stack{};
  std::array<char, 16> name{};
  cpu_set_t cores{};
  int nice = 0;
  int death_signal = 0;   // That it has asked to get when its parent ends.
  int memory_policy = 0;  // As numactl sets it, with its set of NUMA nodes.
  std::array<std::uint64_t, 16> memory_nodes{};
  ProcessorTime processor_time;
  ThreadSettings settings;
};

[[nodiscard]] std::uint64_t own_thread_pointer();

// Finds the C library's area for restartable sequences. It takes the dynamic linker's lock.
void locate_rseq();

// Stops the kernel from writing to the calling thread's storage, which is about to be replaced.
void detach_thread_storage();

}  // namespace tocsin::image
