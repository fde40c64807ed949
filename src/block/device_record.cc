#include "block/device_record.h"

#include "base/bytes.h"
#include "base/text.h"
#include "os/system_random.h"

namespace spillway::block {
namespace {

// A symbolic link to "TRANSPORT SIZE ID". Unlike a file, it comes with its contents in one step.
constexpr const char* kRecordLink = "record";
constexpr const char* kStartedFile = "started";

}  // namespace

Result<DeviceRecord> DeviceRecord::create(const Path& folder, Transport transport, uint64_t size) {
  DeviceRecord record{folder, transport, size, 0};
  SystemRandom().fill(mutable_bytes_of(record.id));
  const std::string text = fmt::format("{} {} {}", name_of(transport), size, record.id);
  if (::symlink(text.c_str(), (folder / kRecordLink).c_str()) != 0) {
    return errno_failure("record a device in {}", folder.string());
  }
  return record;
}

Result<DeviceRecord> DeviceRecord::read(const Path& folder) {
  std::error_code problem;
  const std::string text = std::filesystem::read_symlink(folder / kRecordLink, problem);
  if (problem) {
    return error_from_errno(problem.value(), fmt::format("find a device in {}", folder.string()));
  }
  const std::vector<std::string_view> words = split(text, ' ');
  if (words.size() != 3) {
    return failure("the record of the device in {} is not one of ours", folder.string());
  }
  TRY_ASSIGN(const Transport transport, parse_transport(words[0]));
  return DeviceRecord{folder, transport, to_number(words[1]), to_number(words[2])};
}

Status DeviceRecord::check_size_of(const Device& device) const {
  if (device.size() != size) {
    return failure("the device in {} has {} bytes, not {}", folder.string(), size, device.size());
  }
  return {};
}

bool DeviceRecord::has_started() const {
  return ::access((folder / kStartedFile).c_str(), F_OK) == 0;
}

Status DeviceRecord::note_started() const {
  return write_file(folder / kStartedFile, "");
}

Status DeviceRecord::erase() const {
  TRY_ASSIGN(std::vector<Path> files, list_folder(folder));
  std::partition(files.begin(), files.end(),
                 [](const Path& file) { return file.filename() != kRecordLink; });
  for (const Path& file : files) {
    if (::unlink(file.c_str()) != 0) {
      return errno_failure("remove {}", file.string());
    }
  }
  return {};
}

}  // namespace spillway::block
