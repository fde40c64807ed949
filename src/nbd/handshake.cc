#include "nbd/handshake.h"

#include <optional>

namespace spillway::nbd {
namespace {

constexpr size_t kExportPadding = 124;
constexpr std::string_view kOnlyDefaultExport = "the only export is the default one, with no name";

// The data of kInfo and kGo is a counted name, then a counted list of 16-bit wishes.
std::optional<std::string_view> requested_name(std::string_view data) {
  if (data.size() < sizeof(uint32_t) + sizeof(uint16_t)) {
    return std::nullopt;
  }
  const uint32_t name_length = decode<Big<uint32_t>>(data);
  data.remove_prefix(sizeof(uint32_t));
  if (name_length > data.size() - sizeof(uint16_t)) {
    return std::nullopt;
  }
  const size_t wishes = decode<Big<uint16_t>>(data.substr(name_length));
  if (data.size() != name_length + sizeof(uint16_t) * (1 + wishes)) {
    return std::nullopt;
  }
  return data.substr(0, name_length);
}

}  // namespace

Result<size_t> Handshake::consume(std::string_view input) {
  return phase_ == Phase::kGreeted ? consume_flags(input) : consume_option(input);
}

Result<size_t> Handshake::consume_flags(std::string_view input) {
  if (input.size() < sizeof(uint32_t)) {
    return 0;
  }
  const uint32_t flags = decode<Big<uint32_t>>(input);
  if ((flags & ~uint32_t{kFixedNewstyle | kNoZeroes}) != 0) {
    return failure("unknown client flags {:#x}", flags);
  }
  pad_with_zeroes_ = (flags & kNoZeroes) == 0;
  phase_ = Phase::kHaggling;
  return sizeof(uint32_t);
}

Result<size_t> Handshake::consume_option(std::string_view input) {
  if (input.size() < sizeof(OptionHeader)) {
    return 0;
  }
  const auto header = decode<OptionHeader>(input);
  const uint32_t length = header.length;
  if (header.magic != kOptionMagic) {
    return failure("bad option magic {:#x}", uint64_t{header.magic});
  }
  if (length > kMaxOptionLength) {
    return failure("an option of {} bytes is too long", length);
  }
  if (input.size() < sizeof(header) + length) {
    return 0;
  }
  const std::string_view data = input.substr(sizeof(header), length);
  if (header.option == Option::kExportName) {
    TRY(enter_by_name(data));
  } else {
    handle(header.option, data);
  }
  return sizeof(header) + length;
}

// The old way in, which can only refuse by hanging up.
Status Handshake::enter_by_name(std::string_view name) {
  if (!name.empty()) {
    return failure("{}", kOnlyDefaultExport);
  }
  output_ += encode(export_);
  output_.append(pad_with_zeroes_ ? kExportPadding : 0, '\0');
  phase_ = Phase::kTransmission;
  return {};
}

void Handshake::handle(Option option, std::string_view data) {
  if ((option == Option::kList || option == Option::kStructuredReply) && !data.empty()) {
    return answer(option, Answer::kInvalid, "this option takes no data");
  }
  switch (option) {
    case Option::kAbort:
      phase_ = Phase::kAborted;
      return answer(option, Answer::kAck);
    case Option::kList:
      answer(option, Answer::kServer, encode(Big<uint32_t>(0)));
      return answer(option, Answer::kAck);
    case Option::kStructuredReply:
      structured_replies_ = true;
      return answer(option, Answer::kAck);
    case Option::kInfo:
    case Option::kGo:
      return describe_export(option, data);
    default:
      return answer(option, Answer::kUnsupported, "this option is not supported");
  }
}

void Handshake::describe_export(Option option, std::string_view data) {
  const std::optional<std::string_view> name = requested_name(data);
  if (!name) {
    return answer(option, Answer::kInvalid, "the lengths inside the option don't add up");
  }
  if (!name->empty()) {
    return answer(option, Answer::kUnknownExport, kOnlyDefaultExport);
  }
  answer(option, Answer::kInfo, encode(ExportInfo{.description = export_}));
  answer(option, Answer::kInfo, encode(BlockSizeInfo{}));
  answer(option, Answer::kAck);
  if (option == Option::kGo) {
    phase_ = Phase::kTransmission;
  }
}

void Handshake::answer(Option option, Answer type, std::string_view data) {
  const auto length = static_cast<uint32_t>(data.size());
  output_ += encode(AnswerHeader{.option = option, .answer = type, .length = length});
  output_ += data;
}

}  // namespace spillway::nbd
