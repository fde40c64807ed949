// Preloaded into a pager, makes it wait while $STALL_TRIGGER exists before it looks for a core.

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

extern "C" int stalling_fnmatch(const char* pattern, const char* name, int flags) asm("fnmatch");
int stalling_fnmatch(const char* pattern, const char* name, int flags) {
  static const auto real =
      reinterpret_cast<decltype(&stalling_fnmatch)>(dlsym(RTLD_NEXT, "fnmatch"));
  while (std::string_view(pattern) == "core*" && access(getenv("STALL_TRIGGER"), F_OK) == 0) {
    usleep(1000);
  }
  return real(pattern, name, flags);
}
