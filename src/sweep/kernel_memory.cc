#include "sweep/kernel_memory.h"

#include <array>

#include "sweep/bpf_program.h"

namespace spillway::sweep {
namespace {

struct CopyBuffer {
  uint64_t address;
  uint64_t last_byte;  // One less than the size, so that a mask shows the verifier its bound.
  std::array<std::byte, KernelMemory::kMostBytes> copy;
};

class BpfKernelMemory final : public KernelMemory {
 public:
  BpfKernelMemory(BpfBuffer buffer, Fd program)
      : buffer_(std::move(buffer)), program_(std::move(program)) {}

  Result<std::span<const std::byte>> read(uint64_t address, size_t bytes) override {
    CHECK(bytes != 0 && bytes <= kMostBytes);
    auto& shared = buffer_.as<CopyBuffer>();
    shared.address = address;
    shared.last_byte = bytes - 1;
    TRY(run_bpf_program(program_, "reading the kernel's memory"));
    return std::span<const std::byte>(shared.copy.data(), bytes);
  }

 private:
  BpfBuffer buffer_;
  Fd program_;
};

}  // namespace

Result<std::shared_ptr<KernelMemory>> KernelMemory::open() {
  TRY_ASSIGN(BpfBuffer buffer, BpfBuffer::create(sizeof(CopyBuffer)));
  BpfAssembler code(buffer);
  code.point_into_buffer(BPF_REG_1, 0)
      .load(BPF_REG_2, BPF_REG_1, offsetof(CopyBuffer, last_byte))
      .with_constant(BPF_AND, BPF_REG_2, kMostBytes - 1)
      .with_constant(BPF_ADD, BPF_REG_2, 1)
      .load(BPF_REG_3, BPF_REG_1, offsetof(CopyBuffer, address))
      .point_into_buffer(BPF_REG_1, offsetof(CopyBuffer, copy))
      .call(BPF_FUNC_probe_read_kernel);
  TRY_ASSIGN(Fd program, code.load_callable());
  return std::make_shared<BpfKernelMemory>(std::move(buffer), std::move(program));
}

}  // namespace spillway::sweep
