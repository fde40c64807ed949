#include "volume/read_joiner.h"

#include <algorithm>

namespace spillway {

void ReadJoiner::read(Member& member, std::span<const Extent> extents, Urgency urgency,
                      Tagging tagging, Member::Done done) {
  const uint64_t size = total_size(extents);
  const auto found = std::ranges::find_if(requests_, [&](const Request& one) {
    return one.member == &member && one.urgency == urgency && one.tagging == tagging &&
           one.size + size <= most_bytes_;
  });
  Request& request = found != requests_.end()
                         ? *found
                         : requests_.emplace_back(Request{&member, urgency, tagging});
  for (const Extent extent : extents) {
    append_extent(request.extents, extent);
  }
  request.size += size;
  request.parts.push_back({size, std::move(done)});
}

void ReadJoiner::flush() {
  for (Request& request : requests_) {
    request.member->read(request.extents, request.urgency, request.tagging,
                         [parts = std::move(request.parts)](Outcome outcome, Bytes payload) {
                           answer(parts, outcome, payload);
                         });
  }
  requests_.clear();
}

void ReadJoiner::answer(std::span<const Part> parts, Outcome outcome, Bytes payload) {
  for (const Part& part : parts) {
    const Bytes own = outcome == Outcome::kOk ? payload.first(part.size) : Bytes();
    payload = payload.subspan(own.size());
    part.done(outcome, own);
  }
}

}  // namespace spillway
