#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// The words as exec takes them. The result points into `words`.
std::vector<char*> to_argv(const std::vector<std::string>& words);

constexpr int kFirstPassedDescriptor = STDERR_FILENO + 1;

// Starts a program that can outlive this one: it has a session of its own, no blocked signal, no
// input, and of our descriptors only stderr and, numbered from kFirstPassedDescriptor, `passed`.
// `words` begins with its path. The caller reaps it.
Result<pid_t> spawn_independent(const std::vector<std::string>& words, const Fd& output,
                                std::span<const Fd> passed = {});

}  // namespace spillway
