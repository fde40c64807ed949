#include "env/state_store.h"

namespace spillway {

MappedFile StateStore::witness() {
  const auto zeros = std::make_shared<std::vector<std::byte>>(kWitnessSize);
  return {zeros, *zeros};
}

Result<std::vector<std::string>> HeapStateStore::list() const {
  std::vector<std::string> names;
  for (const auto& [name, contents] : files_) {
    names.push_back(name);
  }
  return names;
}

Status HeapStateStore::write(const std::string& name, Bytes contents) {
  files_[name] = std::make_shared<std::vector<std::byte>>(contents.begin(), contents.end());
  return {};
}

Result<MappedFile> HeapStateStore::map(const std::string& name) {
  const auto file = files_.find(name);
  if (file == files_.end()) {
    return error_from_errno(ENOENT, name);
  }
  return MappedFile{file->second, *file->second};
}

Status HeapStateStore::rename(const std::string& from, const std::string& to) {
  const auto file = files_.extract(from);
  if (!file) {
    return error_from_errno(ENOENT, from);
  }
  files_[to] = file.mapped();
  return {};
}

}  // namespace spillway
