#pragma once

#include <gtest/gtest.h>

#include "os/file.h"

namespace spillway {

// Plain files will do for what is only read and written.
inline void make_fake_cgroup(const Path& path) {
  ASSERT_TRUE(make_directories(path));
  for (const char* file : {"memory.current", "memory.stat", "memory.max", "memory.high"}) {
    ASSERT_TRUE(write_file(path / file, "0\n"));
  }
}

}  // namespace spillway
