#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <source_location>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

namespace programs {

// No hazard depends on which pages are paged out. Each one's subject is half as large again as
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

// Gives the kernel every reason to page out whatever else there is.
void press_on_memory();

// A policy that reads page tables can meet other pressure with the pressing pages themselves, and
// leave lone or shared ones in for good. This it cannot see, so the kernel takes the oldest pages.
void press_with_unmapped_pages();

// Writes other pages until all of these are out, or failing that, half. Fails if fewer are.
void push_out(const Pages& pages, std::source_location where = std::source_location::current());

// Writes these mapped pages, and pushes them out.
Pages wholly_cold(void* base, size_t count,
                  std::source_location where = std::source_location::current());

// Moves these spilled pages about and reads them, so that pages come and go until it is destroyed.
// Nothing else may use them from then on.
std::jthread keep_paging(const Pages& pages, int rest_milliseconds = 10);

void repeat_for(std::chrono::milliseconds duration, const std::function<void()>& step);

// Has a child trace the calling thread from now on.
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
