#pragma once

#include <cstddef>
#include <source_location>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

namespace programs {

// No hazard depends on which pages the pager picks. Each one's subject is half as large again as
// the limit, so a third of it must be out under any policy, and mincore() confirms that it is.
size_t limit_pages();
size_t oversize_pages();

// Fails unless `pages_out`, of a subject of oversize_pages(), are those that the limit forces out.
void expect_overflow_out(size_t pages_out,
                         std::source_location where = std::source_location::current());

// Gives every page new content, and proves that the overflow is out.
void spill(Pages& pages, std::source_location where = std::source_location::current());

// A new private mapping of oversize_pages(), spilled.
Pages spilled(std::source_location where = std::source_location::current());
// The same, but anonymous and shared.
Pages spilled_shared(std::source_location where = std::source_location::current());

// Gives the pager every reason to evict whatever else there is.
void press_on_memory();

// Writes these mapped pages, and then others until all of these are out, or failing that, half.
Pages wholly_cold(void* base, size_t count);

// Has a child trace the calling thread from now on, so that no pager can.
void get_a_debugger();

// Replaces this process with one that runs the named hazard under the same limit.
[[noreturn]] void exec_hazard(const char* name);

bool register_hazard(const char* name, void (*body)());

}  // namespace programs

// Defines `hazards NAME LIMIT_MIB`. A hazard passes by returning.
#define HAZARD(name)                                                                \
  void hazard_##name();                                                             \
  const bool registered_##name = ::programs::register_hazard(#name, hazard_##name); \
  void hazard_##name()
