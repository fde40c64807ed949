// Preloaded into a pager, makes listing the host's processes take as long as if there were many.

#include <dirent.h>
#include <dlfcn.h>
#include <unistd.h>

#include <string_view>

extern "C" dirent* slow_readdir(DIR* folder) asm("readdir");
dirent* slow_readdir(DIR* folder) {
  constexpr useconds_t kListing = 100'000;
  static const auto real = reinterpret_cast<dirent* (*)(DIR*)>(dlsym(RTLD_NEXT, "readdir"));
  dirent* const entry = real(folder);
  if (entry != nullptr && std::string_view(entry->d_name) == "thread-self") {
    usleep(kListing);
  }
  return entry;
}
