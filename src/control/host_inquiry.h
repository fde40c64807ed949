#pragma once

// What `spillway forget` says to donors; see docs/wire-format.md.

#include <string>
#include <vector>

#include "env/address.h"
#include "protocol/messages.h"
#include "protocol/volume_key.h"

namespace spillway {

// One call to one donor, about the volumes of one host.
struct HostInquiry {
  Address donor;
  std::vector<VolumeId> to_forget;  // With none, the donor only lists them.
  // What has them deleted. Only a donor of version 5 goes by `to_forget` and the caller's address.
  std::vector<SignedRelease> releases;
  // Each that lives on the donor's own host is listed as heard. Zero stands for no volume.
  std::vector<VolumeId> to_look_for = {VolumeId{}};
  bool asks_for_agents = false;

  // What came of it.
  std::string donor_name;             // Empty if the donor never said.
  Digest donor_key{};                 // Tells apart donors that have the same name.
  std::vector<VolumeReport> volumes;  // Those that it listed, or deleted.
  std::vector<Address> agents;        // Those that the host's volumes have named to it.
  std::string problem;                // Empty if it answered in full.
  bool has_spoken = false;            // Something runs there, even if it then failed the call.
};

// Makes the calls, many at a time and each for a few seconds at most. Blocks. A donor that fails is
// no error, but that inquiry's problem.
Status inquire_about_host(const std::string& host, const std::string& secret,
                          std::vector<HostInquiry>& inquiries);

}  // namespace spillway
