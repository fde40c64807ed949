#pragma once

#include <pthread.h>

#include <thread>
#include <utility>

namespace spillway {

// A thread with a name of at most 15 characters, as top and perf show it.
template <typename Body>
std::thread start_thread(const char* name, Body body) {
  return std::thread([name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    body();
  });
}

}  // namespace spillway
