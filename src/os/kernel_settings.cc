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
    TRY(record(file, {original}));
  }
  return write_file(file, value);
}

Status KernelSettings::impose(const Path& file, std::string_view value) const {
  const std::string present = read_kernel_setting(file);
  if (present == value) {
    return {};
  }
  if (!present.empty()) {
    TRY(record(file, {present, std::string(value)}));
  }
  return set(file, value);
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
    restore(file);
  }
  ::unlink(ledger_.c_str());
}

void KernelSettings::restore(const Path& file) const {
  const std::vector<std::string> values = values_of(file);
  if (values.empty()) {
    return;
  }
  const std::string present = read_kernel_setting(file);
  if (present != values.front() && (values.size() == 1 || present == values.back())) {
    if (const Status written = write_file(file, values.front()); !written) {
      spdlog::warn("cannot give the host its setting {} back: {}", values.front(),
                   written.error().message);
    }
  }
  (void)record(file, {});
}

std::vector<std::string> KernelSettings::values_of(const Path& file) const {
  const std::string text = read_file(ledger_).value_or("");
  const std::string start = file.string() + '\t';
  std::vector<std::string> values;
  for (const std::string_view line : split(text, '\n')) {
    if (line.starts_with(start)) {
      values.emplace_back(line.substr(start.size()));
    }
  }
  return values;
}

Status KernelSettings::record(const Path& file, const std::vector<std::string>& values) const {
  const std::string earlier = read_file(ledger_).value_or("");
  const std::string start = file.string() + '\t';
  std::string text;
  for (const std::string_view line : split(earlier, '\n')) {
    text += line.starts_with(start) ? "" : fmt::format("{}\n", line);
  }
  for (const std::string& value : values) {
    text += fmt::format("{}{}\n", start, value);
  }
  return replace_file(ledger_, text);
}

}  // namespace spillway
