#pragma once

#include <linux/bpf.h>

#include <cstddef>
#include <memory>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

// The BPF programs here have a dozen instructions each, so they need no compiler.
namespace spillway::sweep {

// Zeroed memory that this process shares with its BPF programs.
class BpfBuffer {
 public:
  static Result<BpfBuffer> create(size_t size);

  int fd() const { return map_.get(); }
  template <typename T>
  T& as() const {
    return *static_cast<T*>(memory_.get());
  }

 private:
  Fd map_;
  std::shared_ptr<void> memory_;
};

// Each call adds an instruction. Registers are BPF_REG_*, and all values have 64 bits.
class BpfAssembler {
 public:
  explicit BpfAssembler(const BpfBuffer& buffer) : buffer_(buffer.fd()) {}

  // `operation` is BPF_MOV, BPF_ADD, BPF_AND or the like.
  BpfAssembler& with_constant(uint8_t operation, uint8_t target, int32_t constant);
  BpfAssembler& with_register(uint8_t operation, uint8_t target, uint8_t source);
  BpfAssembler& point_into_buffer(uint8_t target, int32_t offset);
  BpfAssembler& load(uint8_t target, uint8_t pointer, int16_t offset);
  BpfAssembler& store(uint8_t pointer, int16_t offset, uint8_t source);
  BpfAssembler& call(bpf_func_id helper);

  // These end the program, and give it to the kernel. The first is for run_bpf_program().
  Result<Fd> load_callable();
  Result<Fd> load_for_entry_of(uint32_t function_btf_id);

 private:
  BpfAssembler& add(int code, uint8_t target, uint8_t source, int16_t offset, int32_t constant);
  Result<Fd> finish(bpf_prog_type type, bpf_attach_type attach_type, uint32_t btf_id);

  int buffer_;
  std::vector<bpf_insn> code_;
};

// Runs a program that returns zero or a negative errno.
Status run_bpf_program(const Fd& program, std::string_view purpose);

}  // namespace spillway::sweep
