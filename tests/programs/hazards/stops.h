#pragma once

#include <thread>

#include "kit/pages.h"

namespace programs {

// Moves these cold pages about until it is destroyed, which makes a pager stop every thread.
std::jthread provoke_stops(const Pages& pages, int rest_milliseconds = 10);

}  // namespace programs
