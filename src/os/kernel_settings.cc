#include "os/kernel_settings.h"

#include <spdlog/spdlog.h>

#include "base/text.h"

namespace spillway {

std::string read_kernel_setting(const Path& file) {
  const std::string text = read_file(file).value_or("");
  const size_t bracket = text.find('[');
  const size_t start = bracket == std::string::npos ? 0 : bracket + 1;
  return text.substr(start, text.find_first_of("]\n", start) - start);
}

Status KernelSettings::set(const Path& file, std::string_view value) const {
  if (!originals().contains(file)) {
    const std::string original = read_kernel_setting(file);
    if (original.empty()) {
      return failure("this kernel has no {}", file.string());
    }
    TRY(replace_file(ledger_, fmt::format("{}{}\t{}\n", read_file(ledger_).value_or(""),
                                          file.string(), original)));
  }
  return write_file(file, value);
}

std::map<Path, std::string> KernelSettings::originals() const {
  const std::string text = read_file(ledger_).value_or("");
  std::map<Path, std::string> values;
  for (const std::string_view line : split(text, '\n')) {
    const size_t tab = line.find('\t');
    values.emplace(line.substr(0, tab), line.substr(tab + 1));
  }
  return values;
}

void KernelSettings::restore() const {
  for (const auto& [file, value] : originals()) {
    if (read_kernel_setting(file) == value) {
      continue;
    }
    if (const Status written = write_file(file, value); !written) {
      spdlog::warn("cannot give the host its setting {} back: {}", value, written.error().message);
    }
  }
  ::unlink(ledger_.c_str());
}

}  // namespace spillway
