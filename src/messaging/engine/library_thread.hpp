#pragma once

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/error.hpp"

namespace tocsin::messaging {

// Starts a detached thread in the program's process. It has every signal blocked, so that none
// meant for the program goes to it. It has no caller to report to, so an Error ends the process.
template <typename Body>
void start_library_thread(const char* name, Body body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  std::thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    try {
      body();
    } catch (const Error& error) {
      fmt::print(stderr, "tocsin: {}\n", error.what());
      ::_exit(EXIT_FAILURE);
    }
  }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace tocsin::messaging
