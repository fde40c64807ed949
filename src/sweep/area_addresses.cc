#include "sweep/area_addresses.h"

#include <bpf/bpf.h>

#include <array>
#include <cstring>

#include "os/file.h"
#include "sweep/bpf_program.h"

namespace spillway::sweep {
namespace {

constexpr size_t kMostAreas = 32;  // No less than the kernel's MAX_SWAPFILES.

// The kernel's own list. It is among the symbols only with CONFIG_KALLSYMS_ALL.
Result<std::vector<uint64_t>> addresses_from_symbol(KernelMemory& memory) {
  struct Lookup {
    uint64_t address = 0;
    char name[sizeof "swap_info"] = "swap_info";
  };
  TRY_ASSIGN(const BpfBuffer buffer, BpfBuffer::create(sizeof(Lookup)));
  buffer.as<Lookup>() = {};
  BpfAssembler code(buffer);
  code.point_into_buffer(BPF_REG_1, offsetof(Lookup, name))
      .with_constant(BPF_MOV, BPF_REG_2, sizeof(Lookup::name))
      .with_constant(BPF_MOV, BPF_REG_3, 0)
      .point_into_buffer(BPF_REG_4, offsetof(Lookup, address))
      .call(BPF_FUNC_kallsyms_lookup_name);
  TRY_ASSIGN(const Fd program, code.load_callable());
  TRY(run_bpf_program(program, "looking up the kernel's symbol swap_info"));

  std::vector<uint64_t> addresses(kMostAreas);
  TRY_ASSIGN(const auto list,
             memory.read(buffer.as<Lookup>().address, kMostAreas * sizeof(uint64_t)));
  std::memcpy(addresses.data(), list.data(), list.size());
  return addresses;
}

// Reads /proc/swaps, and meanwhile notes the second argument of the function that prints each line.
Result<std::vector<uint64_t>> addresses_from_tracing(const SwapLayout& layout) {
  struct Ring {
    uint64_t offset;
    std::array<uint64_t, 4 * kMostAreas> addresses;  // Others may be reading the file too.
  };
  TRY_ASSIGN(const BpfBuffer buffer, BpfBuffer::create(sizeof(Ring)));
  BpfAssembler code(buffer);
  code.load(BPF_REG_3, BPF_REG_1, sizeof(uint64_t))
      .point_into_buffer(BPF_REG_1, 0)
      .load(BPF_REG_2, BPF_REG_1, offsetof(Ring, offset))
      .with_constant(BPF_ADD, BPF_REG_2, sizeof(uint64_t))
      .with_constant(BPF_AND, BPF_REG_2, sizeof(Ring::addresses) - sizeof(uint64_t))
      .store(BPF_REG_1, offsetof(Ring, offset), BPF_REG_2)
      .with_register(BPF_ADD, BPF_REG_1, BPF_REG_2)
      .store(BPF_REG_1, offsetof(Ring, addresses), BPF_REG_3)
      .with_constant(BPF_MOV, BPF_REG_0, 0);
  TRY_ASSIGN(const Fd program, code.load_for_entry_of(layout.swap_show));
  const Fd attachment(::bpf_raw_tracepoint_open(nullptr, program.get()));
  if (!attachment) {
    return errno_failure("attaching a BPF program");
  }
  TRY(read_file("/proc/swaps"));
  const auto& seen = buffer.as<Ring>().addresses;
  return std::vector<uint64_t>(seen.begin(), seen.end());
}

}  // namespace

// Kernels are built with either, and most with both. Tracing comes second since it has the kernel
// patch its own code.
Result<std::vector<uint64_t>> find_area_addresses(const SwapLayout& layout, KernelMemory& memory) {
  auto listed = addresses_from_symbol(memory);
  if (listed) {
    return listed;
  }
  auto traced = addresses_from_tracing(layout);
  if (traced) {
    return traced;
  }
  return traced.error().within(listed.error().message + "; and tracing swap_show");
}

}  // namespace spillway::sweep
