// Preloaded into a pager, makes it wait while $STALL_TRIGGER exists before it looks for a core.

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

extern "C" int stalling_glob(const char* pattern, int flags, void* on_error,
                             void* found) asm("glob");
int stalling_glob(const char* pattern, int flags, void* on_error, void* found) {
  static const auto real = reinterpret_cast<decltype(&stalling_glob)>(dlsym(RTLD_NEXT, "glob"));
  while (std::string_view(pattern).find("/cwd/") != std::string_view::npos &&
         access(getenv("STALL_TRIGGER"), F_OK) == 0) {
    usleep(1000);
  }
  return real(pattern, flags, on_error, found);
}
